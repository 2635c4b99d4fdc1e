# Real machines for 0.5.0

## The questions

Nothing since 0.4.0 had run on separate machines. One machine of 32 cores cannot carry these loads, and has no power or network to lose.

| | question | smallest cluster that answers it |
| --- | --- | --- |
| 1 | What is the most that 30 machines hold? Does a new dataset take 20 x at once? | 30 of four cores, and 32 cores of load |
| 2 | Is the crowd held at 10 x, as [the simulation says](runs-on-stable-sets.md#the-crowd-on-30-machines-at-10-x)? | the same |
| 3 | Do 18 hold 12 x, also while one loses power? | 18, and 24 cores of load |
| 4 | What is the most that three hold, when the network takes their cores too? | 3, and 8 cores of load |
| 5 | Do 1,000 small nodes start cold into 1 x, and carry 3 x while a machine dies? | 25 of eight cores and 32 GiB |
| 6 | Do the promises hold under real partitions, power losses and a destroyed machine? | 3 and 7 of two cores, and a client |

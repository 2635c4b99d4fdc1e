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

## The one attempt: no load ran

**All six questions are still open.** 63 virtual machines with 276 cores were started, for clusters of 30, 18, 3 and 3 nodes side by side and their load generators. The build was 5e92d97c.
All four clusters were founded about 8 s after their nodes' launch, and all 54 nodes were ready within about 13 s of that launch, with no start cache.

The command that starts the loads came too late: the machines had been taken back after 30 idle minutes. That cost 144 core-hours, and no reading was written and no log kept.
Next time, start the load in the same command as the nodes, so that an interruption leaves no machines idle. Fetch the first results at once, too.

## Seen on the way

- The machines were AMD EPYC with AVX-512. Those of four cores had 16,061 MiB, no swap, and huge pages only on advice.
- Each had 24 GB of disk free, apart from a volume of 7.8 GB, which alone loses unsynced writes in a power loss.
  At 10 bytes a copy, 20 x on 30 and 12 x on 18 each write 8 MB a second to a node, so that volume is full within 16 minutes, before the intake buffer is counted.
  4 x on three needs 20 GB a node for 21 minutes.

## The sizing

The rows for a rush hour, a lost machine and a lost zone in [scaling](../docs/scaling.md#sizing) are arithmetic on the curve of 0.4.0, where 30 machines held 10 x and 45 held 15 x.
They take no credit for this release's cheaper rows or its placement. No figure for 100 x was added, since no new costs were measured to project from.

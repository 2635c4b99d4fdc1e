# One memory account

## The problem

The launcher, the process and the store each divided what they were given, in fifteen places. At `--memory 13g` the limits came to about 5.5 GiB, in a heap of 3.8.

## Options

| option | verdict |
| --- | --- |
| a heap as large as the old limits | The hot index would lose 1.4 GiB, and no longer hold a series of ten windows |
| shares that borrow from each other | Every cache would have to report and to shrink on demand. Not built |
| shedding when the heap is measured to be full | It cannot be simulated, and acts a collection too late. Not built |
| **fixed shares of what the requests leave** | One table, `HeapShare`, and a test that it adds up |

The requests keep their size, since the API states it. The other shares kept their proportions, but for unsealed rows, which gained a quarter, and exports and peers, which lost.

| `memory-bytes`, in MiB | 512m | 1g | 4g | 13g |
| --- | --- | --- | --- | --- |
| before | 96 | 438 | 2,823 | 2,823 |
| now | 95 | 259 | 1,401 | 2,037 |

So a node of 4g seals at 263 MiB of tails, not 403, and its young segments are smaller. That was not timed.

The launcher asks a second JVM for the heap's size, which takes 50 ms. Doing so showed that the largest request had become 0.4% smaller than in 0.3.1, which is mended.

Under a flood the live heap at 13g was 1.8 to 3.1 GiB. The account counts no builder's scratch arrays for the hot index, and no tail that only an old version holds.

# Four times the load collapses for as long as it lasts

**Open.**

**Found by** [runs on real nodes](../getting-into-four-times-the-load.md#three-runs-of-a3720bc6-not-held). It had shared the test of a feed that outgrows the memory, which has only the usual queries.

**How it shows.** Three simulated nodes of two cores are offered 800,000 rows and 4,000 queries a second, which is four times their usual load. These are single runs of seed 1.

| nodes | queries answered a second | rows stored a second |
| --- | --- | --- |
| warm, with four minutes stored and the page cache limited; four times 15 s | 1,672, 689, 1,045, 963 | 276,000, 29,000, 59,000, 38,000 |
| the same with a twelfth of the memory and the history; three times 5 s | 1,912, 3,056, 693 | 170,000, 170,000, 0 |
| warm, with memory to spare | all, at a p99 under 200 ms | all |
| cold, with memory to spare; four times 15 s | 418, 3,188, 3,992, 4,014 | all |

**Cause.** Searches wait for the disk, as they did on real nodes. [The fixes that were tried](overload-outlasts-a-flood.md) were for a flood's retries, and none is kept.

**Test.** `CollapsesTest.fourTimesTheLoadIsHeldSoonAfterItsQueriesBegin` is the second row, cut to 10 s, and is expected to fail. The third row is its control.
Cold nodes recover in the simulation, where [real ones did not](overload-outlasts-a-flood.md#what-is-left). So that trigger has only the runs of `bench` that are given there.

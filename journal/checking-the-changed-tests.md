# Checking the changed tests, and the new store

## The problem

Five voters, the 20 ms beat, quick failover and the new store changed or deleted over a hundred files of tests and models. An edit that lets a test pass may also hide what it had found.
So a model that wrote none of that code read the edits, and ran the doubtful tests without them. It then read the store and the buffer's log for ways to lose, double or leak. The verdicts are model-labelled.

## The edit that hid a fault

Two tests failed once five machines had five voters: a trial's copy of a node called the live cluster. They were moved to four machines, and [the failure was put down to a documented rule](five-voters.md).

We put the fifth machine back, and restarted the live node while its copy was calling. After 1 s or 15 s away, or a reboot, the copy had the name and the live node stayed unready. A write to the copy went into the live data.
With 300 more writes before the copy was made, it stayed out. That showed the cause: with no leader, a voter's map is that of its last snapshot, which still had a seed that had left.
A folder is now judged by the end of its log, and both tests run with voters too.

The lesson: when a change turns a test's nodes into another kind, keep the old case and add the new one.

## The other edits

| edit | verdict |
| --- | --- |
| Slabs were turned off in the tests of slow copies, tight disks and slow exports | Looser, but we found no fault behind it. With slabs on, 13 cases failed. Eight failed only with bins of 4 rows, whose files are mostly overhead, and pass with bins of 256. They now run both ways. One more, which compares names of files, fails only with bins of 256, as the files are rearranged meanwhile, and stays without slabs. The other five need rows in tails, and a new case has them in a head |
| `HotIndexTest`: amid disorder a search may scan a third of its rows, not a twentieth | Looser, for a real loss of speed: late rows are in side runs, and no longer in lanes |
| The expected miss after two floods is now one of live writes, not of queries | An open bug got worse with the new store. The README's row now says so |
| The simulation's prices fell for starts, cold searches, the ledger's bytes, filters and side runs | Looser for every scenario of load. `manyColdNodesRefuseNothing` and `oneFaultGoesUnnoticed` then passed, which does not show a fix. Their scripts on real nodes stay open |
| The outage after a flood has 60 s more to catch up, and late writes have their own connections | Looser in that, and stricter for queries. It is still expected to fail |
| `MergeDrillsTest` allows 40 ms, not 25, and the pair in `WriteCreditTest` 35, not 20 | Looser by less than the 20 ms that [the beat](one-beat.md) was decided to cost |
| `NewLayersTest` measures for 12 s, not 6 | The limit is the same, but the window grew after a miss of 0.5%, and the mean of five seeds had fallen by 4% |
| `HorizonAudit` excuses a fall once wrong clocks were ever a majority | Looser than needed: a cluster that grew from one wrong clock is excused for good, and not only for the horizons that this clock set |
| `HarmedFilesTest` flips a bit only in the first half of the ledger's log | Narrower. A damaged last frame cannot be told from a torn one, so the old test was wrong to want it counted |
| A founder waits for all its seeds, and the drill of growth demands answers only once it is ready | Looser for a decided reason: serving alone had lost a write. If it takes over 5 s, the drill demands only that it grows |
| `CutsAndTagsTest` and `IncrementTest` allow a larger increment with slabs | Looser by about a head's rows, which share a cut. No new row may be missing, as before |
| Tests that need nodes outside the ledger use fewer machines; a timed election begins with a reboot; a slow machine is mended where the test meant to; repeats and copied bytes are counted exactly | As strict |
| Tests and planted bugs of lanes, timelines, the rebuild, the stand-in and the gap between batches are gone | So is their code |
| `chaos` sends a command again after a 409; more cases in `OldFoldersIT`, `KeeperTest`, `OldRoutingTest` and `ClosedTilesTest`; late rows inside live requests | Stricter |
| [Three known issues became limits](running-nodes-that-must-not-serve.md) | Sound. The nodes cannot tell each from a history in which serving is wrong, and two tests assert the wait and the way out. The outages themselves remain |

## The store

Reading gave two faults, each then shown by a short test in `SlabWayTest`, and both are fixed.

| fault | cause |
| --- | --- |
| After one tile closed amid a load, no tile of the node loaded a slab again, and the load's blocks stayed taken | The node has one turn to load, which only a step of an open index gave back |
| A slab's file stayed on the disk until a restart | It had been spilled amid a large cut, and expired before a manifest named it |

We also ran a throwaway random driver against a plain set of rows. One or two tiles shared a pool, with bins of 4 to 1,024 rows. It mixed adds, repeats, partial cuts, checkpoints, retention, full disks, power losses and held versions.
Wherever work gave way or changed a folder, other steps ran on another thread before it went on. Freed blocks and discarded mappings were overwritten. At the end the pool had to be empty, and the folder to match its manifest.

| run | result |
| --- | --- |
| 48 seeds, before the fixes | 8 left blocks in the pool, and 4 left files |
| 624 seeds, steered round those two | none failed |
| 435 seeds after the fixes, with 218 regroupings | none failed |
| 201 runs on free threads with vector kernels, with 130,000 checks of held versions | none failed |

No row was lost, doubled or answered wrongly. Both faults were leaks, which no answer shows. The pool's gauge hid one too, as it adds up what the indexes report and not what the pool has given out.

Wrong guesses: that a paused search could have its copies of pages overwritten (nothing else runs on its thread), that an id's length could overflow its signed byte (ids have 64 bytes at most),
and that the next slab's code is chosen from freed extremes (those are on the heap).

Not checked: full-sized bins, the heap while a large head is given back, and real disks. The reused log files were only read, and showed no fault.

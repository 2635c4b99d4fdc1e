# Heap that was in no account

**Found by** a reading of the design, and by `LimitsIT`, which takes three `512m` nodes to each stated limit and then compares their live heap with that at the start.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| after a grid of 65,536 by 1, a node kept 10 MB for good | each thread's `Tally` only grew, to 8 MB | past 700 kB it is given up when the search ends | `SearchMemoryTest` |
| a slab's size did not change as it remembered regions | `SavedRegions` was not in `Slab.heapBytes`, at up to 8 kB a slot | it is | `SearchMemoryTest` |
| metrics grew with every name ever created | `Audit` and `Usage` never forgot | past 1,000 names, those that no longer exist are dropped | `AuditTest.deletedDatasetsAreForgottenOnceThereAreMany` |
| each unread `/metrics` or list of datasets held its whole text | they take no lease, so that a scrape works when the memory is full | such a reply counts among the held buffers | `FairnessTest.aReplyWithNoLeaseCountsAsHeld` |
| `/metrics` was printed on a client loop | its size was given as under the loop's limit | it goes to a pool | `ConnectionTest.answersProbesHoweverManyClientsWait` |
| a connection had all its pipelined requests served before any other's | no bound on a turn | four a turn | `FairnessTest.aPipelineGivesWayToTheOtherConnectionsOfItsLoop` |

Each test failed without its fix. None of these was seen to end a node.

`LimitsIT` also showed that the manual gave twice the real limit on a query's searches. The figure was corrected, since twice as many would take 25 MB of a 256 MB heap.

**What stays outside.** The two workspaces took 20 MB, but are held softly, so they go before memory runs out.
With those cleared a node ends 10 to 12 MB above its start: classes, the Raft log, the table of remembered totals, and threads' buffers.

**Cost.** A grid of over 128 by 128 makes its tally again for each tile that it searches in the hot index.

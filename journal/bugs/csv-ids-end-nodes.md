# One series in CSV ended a node

**Found by** two independent tests, of the limits and of queries.

**How it showed.** One feature with an id of 100 KB, over 10,000 windows, ran a node of any size out of heap.

**Cause.** CSV repeats the id on every line, and a reply's lease counted only its figures.

**Fix.** `AggregateQuery.textBytes` includes what the reply repeats of the body, in each format. It sets the lease, the thread that prints, and whether a watch has large events. CSV and events are built as bytes, so three copies bound them.

**Test.** `RequestMemoryTest.aCsvReplyLeasesItsIdForEveryLine`.

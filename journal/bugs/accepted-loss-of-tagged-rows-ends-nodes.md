# Accepting a loss of tagged rows ran nodes out of heap

**Found by** an independent test of the operator's tools.

**How it showed.** Nodes of 384m exited after `accept-loss`, with 1.4 million sound rows in the buffer.

**Cause.** All chunks since the stall count at the acceptance's cut, and a tagged dataset's replica waited for all of a cut's slices to compare their tags. It also listed all those chunks at once.

**Fix.** Rows are compared and listed by the cut that they first had, and still count at the acceptance's. So a resent reading also keeps its earliest tags, as the manual says, and not the lowest.

**Cost.** The ledger's acceptance has a new field, `inOrder`, which is set from feature level 2. A loss that is accepted amid the upgrade from 0.5.0 is replayed the old way, and needs the old memory, since replicas would otherwise keep different tags.

**Tests.** `LastCopyTest.taggedWritesAfterALostOneAreTakenInTheirOrder` fails on 0.5.0. `BacklogTest.taggedRowsWaitOnlyForThoseThatTheyAreComparedWith` shows that the slices are let go.

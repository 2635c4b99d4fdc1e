# An offset names the history that has its rows

**Problem.** A committed offset says that the dataset has every record before it. It named the cluster and the dataset by their ids, and a fork has the same ids. One ingest into a trial left the live cluster with 1,100 of 2,100 readings, and both exited with 0.

| option | verdict |
| --- | --- |
| Name the default group after the fork | No. A fork has no name: it is known only by comparing two histories. It would also leave `--group` unguarded |
| Keep the offsets in the cluster, beside the rows | The cleanest, since a fork would have its own. But it is a new kind of ledger entry, and Kafka's tools would no longer show the lag |
| Put the acknowledged cut in the mark, and refuse a cluster that is behind it | No. Both forks go on counting, so the live one soon passes any cut of the trial's |
| **Put a cut and its writer in the mark, as backups do** | Yes. A process only ever writes in one fork |
| On such a mark, read the topic again from its start | No. A trial and the live ingest that shared a group would undo each other for ever |

A write's reply has no writer, and only an admin could get the list of writers. So the request for a dataset's tags, which any token may make, gives the header `Gridfold-Moment`, and says `lost` if `since=` names a moment that its history lacks. Sending all writers instead would have made a header of 15 KB for 500 of them.

The ingest asks after each batch, with its last moment. The first plan checked marks only when they are read. That misses the commonest case: the ingest waits while the cluster is down, the folders are put back, and its next commit names the new history.
Of other members' marks it asks only about each writer's highest cut, and only once.

**An ingest of 0.6.0 refuses the new marks, on purpose.** They could have been hidden from it. But a trial is made to try an upgrade, so the trial's ingest is new and the live one old, and that one would have skipped the records again.
For the same reason a new ingest refuses such a mark if the node is too old to judge it.

**What is left.** A mark whose writer the ledger has forgotten is taken on trust, and so is one of 0.6.0. An accepted loss makes no fork. The trial's ingest cannot be the one that is refused, since nothing tells a trial from the live cluster.

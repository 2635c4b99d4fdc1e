# Two limits that stay

Each looked mendable. In each, a node sees the same in a case that it must refuse and in one that it must serve. Nothing was built.

## A buffer file of 0.5.0 from a trial

1. A node of 0.5.0 stops with chunks in its buffer, and is upgraded.
2. The same, but a trial on copies wrote chunks under the same stream and index, and its file was copied in before the upgrade.

A file of 0.5.0 names no entry of the ledger, and [the list of such files](one-witness-is-not-enough.md#buffer-files) is first made by the start in question.

| option | why not |
| --- | --- |
| refuse an upgrade with a buffer that is not empty | the first folder would no longer open, though it may have the only copies of acknowledged readings |
| set such files aside, and fetch them from peers | all nodes are upgraded together, so all would. A lone node has no peer |
| hold each chunk against the size and the count of rows that the ledger has of it | narrows it, but a feed with even batches has the same of both. The ledger has no checksum of a chunk |
| compare the replicas' chunks | a new exchange between nodes, for one start of a release that is three behind. A pair could not settle a difference, and a lone node could not see one |

## A write with no admin cut that a proxy has held

1. A dataset is deleted. A new feed then writes to that name, which creates it.
2. A feed writes, a proxy holds the request, the dataset is deleted, and the proxy passes it on over a new connection.

The node gets the same bytes at the same time. The same goes for a write that has an admin cut of a history that was put back, once the new history has passed that number.

| option | why not |
| --- | --- |
| refuse, for some minutes, to make a deleted name again by a write | deleting and loading again is a documented step, and a proxy's delay has no bound |
| judge by the readings' times | backfill is ordinary |
| an option that no write creates a dataset | a feature, and off by default it mends nothing |

A client that sends `Gridfold-Admin-Cut`, as the commands and the Java client do, is safe from the first.

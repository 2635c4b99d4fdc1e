# Old disks that nothing can tell from new ones

**Found by** the consensus storms and by reading. Both cases are open, with tests in `KnownDiskIssuesTest` that are expected to fail.

## Two former members

**The question** was whether a routine drain, whose folder is then deleted, leaves one later disk fault able to cause a stale answer.

By reading `Guard.awaited`, it does not while the drained node stays stopped. A member that returns with an old disk must hear from *every* other member that the disk names, and a stopped node never answers.
It takes the drained name being started again on an empty folder, beside the old disk and the third former member, where none of the three reaches any node that knows better.
Those three disks and all their messages are then those of a cluster that has lost power and one disk, which must heal by itself. [No rule can tell the two apart](../groups-that-are-over.md#what-is-left-and-why-no-rule-can-close-it).

## A lone node

A lone node that starts on an older copy of its whole folder has nothing to compare it with. Every byte is as it once really was, so no fix is possible within the node.
If the cluster has grown since, the other nodes do know a higher cut, and could keep the founder from answering. That has not been tried.

# Old disks that nothing can tell from new ones

**Found by** the consensus storms and by reading. [Asking the nodes outside the ledger](old-ledger-never-asked-the-others.md) mended every form in which an old disk names a node that knows better.
The forms below are open, with tests in `KnownDiskIssuesTest` that are expected to fail.

## Two former members

Members A, B and X are the whole cluster when A's and B's disks are copied. X goes away, others join, and all three are replaced. Then A and B return with those copies, or one of them empty, and the three reach only each other.

Their disks and all their messages are those of a cluster of three that has lost power, and perhaps one disk, which must heal by itself. They name no other node.
[No rule can tell the two apart](../groups-that-are-over.md#what-is-left-and-why-no-rule-can-close-it). The same holds if the disks name other nodes on one machine only, which may be lost for good,
or if the only one that answers has an old disk too.

## A drained node whose folder is deleted

It is no second fault while it stays stopped. A member with an old disk must hear from every other member that the disk names, and a stopped node never answers.

If its name starts again on an empty folder, it used to be one: the simulation got an export at cut 19 after a reply with cut 44. Now the former members also wait for a node outside their group.
A drain needs a fourth node, so what is left takes an old disk from before the cluster had five machines, a third former member that never heard of its replacement, and a partition around the three.

`RevivalTest.aDrainedNodesDeletedFolderIsNoSecondFault` holds both.

## A lone founder

A lone node that starts on an older copy of its whole folder has nothing to compare it with. Every byte is as it once really was, so no fix is possible within the node.
A mark outside the folder would only move the question to a copy of the whole machine, and would refuse an operator who means to go back.

In a cluster that has grown from it, three gaps remain:

- The founder goes on once one other node has answered. If that one had missed the newest writes, the founder answers without them until [the node that has them returns](late-node-joined-a-second-history.md).
  Waiting for every node would close this, but one lost node would then stop the cluster at each start. An independent test showed it on real nodes.
  That wait was tried. `norDoesAFounderWhileTheNodeThatKnowsBetterIsAway` then passes, and `RevivalTest.butNotForOneThatHasOnlyMissedItsRestart` fails: a sound founder that loses power while one node is down serves nothing.
  In both, the founder and the node that answers hold a state that once was the newest, and the third is silent. Nor would the wait close the gap, since the older folder may not name the node that knows better.
- A folder from before the growth names nobody, and is that of a lone node. The founder answers until another node speaks to it, which a running one does twice a second.
- Other nodes store a cut once a second. If all restart, and the folder is newer than their last ones, they hold only chunks that the ledger does not know. So do they after any crash amid a write.

# Moved nodes with no member as a seed never found the members

**Found by** reading, after an independent test had found the form in which a seed is a member.

**How it showed.** All nodes restart. Those outside the ledger have new addresses, and their seeds are drained, have left, or have moved too. The members
[wait for one of them](old-ledger-never-asked-the-others.md) for good. In 0.4.0 the members went on, with or without the others.

**Cause.** The members call the old addresses. A node outside the ledger stores no map, and so had no address but its seeds'.
A drained seed did pass on the members' addresses. But a node used only those of members that it had stored, and it stores none while they are the founders.

**Fix.**

- `Sightings`: a node that has had no ledger for two seconds also calls those that its peers take for members.
- `SpareSeeds`: a node with no member among its contacts keeps the members' addresses in the file `spare-seeds`. It dials them if it is again given a contact that was [a node's last address](seeds-file-led-a-trial-to-live.md).
  So the moved nodes now join, too.

| option | why not |
| --- | --- |
| End the wait after a time | Former members on old disks would then answer from their past, only later |
| Always dial the stored addresses | A copy for a trial would reach the live cluster |
| Dial them whenever the seeds are unchanged | A trial elsewhere may have the same host names for seeds, while the stored addresses lead to the live cluster |

**What is left.** If all of those nodes have moved, no seed leads to a member, and none is an address that their folders remember, they look just like copies for a trial, and must not call.
The members see just what former members on old disks see, and must not go on. They say what they wait for, and one seed that is a member ends the wait.
The same holds for folders that this release has not yet run on. `membersServeThoughTheOthersAreGivenOnlyEachOther` is expected to fail.
A call that only reports the newest cut, and claims no name, would end the wait. But it is a call from a trial to the live cluster, which the manual rules out, and a trial's cut would then speak for the live nodes.

**Cost.** On such nodes, one small write whenever the members change. 0.4.0 ignores the file.

**Tests.** `MovedOutsidersTest`.

**An attempt for 0.5.1.** The members gave up waiting after about 6 s. They then served in this case, but `RevivalTest.twoOldDisksReviveNoFormerLedgerWhoseSuccessorsAreOutOfReach` and `aDrainedNodesDeletedFolderIsNoSecondFault` each got an export at cut 19 after a reply with cut 50.
A longer wait only needs a longer partition, so it was taken out. `MovedOutsidersTest.rebootedMembersServeThoughAllOthersHaveMoved` is expected to fail.

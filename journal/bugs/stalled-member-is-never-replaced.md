# A member whose disk stalled was never replaced

**Found by** an independent test of the core, with `fsfreeze`.

**How it showed.** On four nodes, the frozen member was still a member after 75 s, and every `/readyz` gave 200. After one other member restarted, nothing was served. The simulation showed the same for a disk with no byte left.

**Cause.** Heartbeats and rounds run on the main loop, and need no disk. Raft's loop was stuck in a sync, or asleep, and answered no roll call.

**Fix.** `control.Isolation` also watches the consensus loop, by the scrub that it is given each second. After `down` without a sign of life the node is unready, and withholds its heartbeats. The leader then drops or replaces it
as it does any silent node. A full node must keep its heartbeats, since they steer the writes, so `VoterChoice` replaces a voter that is full and has long lacked its share.

At first it withheld them only after five times `down`, as a node that is cut off does. It was then replaced 15 s after `give-up`, and the case still failed.

**What is left.** On three machines a member with no byte left has no replacement, and is not dropped, so a restart of another waits until room is made. The status names it.
`KnownOutagesTest.aMemberMayRestartWhileAnothersDiskIsFull` is expected to fail.
The reserve keeps the ledger's log writable unless something else fills the disk.

**Cost.** None. An empty task for each heartbeat was tried first. It changed the order of every simulated run, and two cases of `DistantMachineTest` then had one write refused each, for a cause that was not looked into.

**Tests.** `StalledMemberTest`.

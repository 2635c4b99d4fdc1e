# A leader that reached only the members gave up sound nodes

**Found by** an independent test of the core, with five nodes and firewall rules on the leader's machine.

**How it showed.** The two nodes outside the ledger refused every dataset's first write, while `/readyz` said 200. The leader gave them up, and later forgot them. They then refused everything.

**Cause.** The same as when [it dropped a sound member](leader-drops-sound-member.md). Heartbeats, admin commands, reports and registrations have one way to go, and a leader that heard few nodes kept the lead.

**Fix.** The same hand-over, which opens that one way again. Two kinds of node would not have been missed by the leader:

- In a large cluster a leaf's heartbeats go through a relay. A node now probes the leader when it sends a command or repeats a report. While that probe goes unanswered, it sends its heartbeats straight to the leader, which then misses them.
- A new node is in no map. If the leader does not answer, it also asks the voters, and they pass its registration on. They do not for a name that is in the map, since the leader must first check for a running holder.

**Cost.** A ping with each admin command, registration and repeated report. Requests that need the leader may get 503 in the 3 s before the hand-over.

**Tests.** `DeafLeaderTest.nodesOutsideTheLedgerGoOnServing`, `soDoesOneWhoseHeartbeatsGoThroughARelay` and `aNodeRestartsAndAnotherJoins`.

# A leader that could not hear a member dropped it

**Found by** an independent test of the core, with firewall rules on the leader's machine.

**How it showed.** The leader lost its way to one member, and after 20 s dropped it from the ledger. When the leader's machine then died, the two
sound nodes had no majority, and refused everything. With five nodes and a leader that reached only one member, nobody had to die: three sound nodes refused everything after 24 s.

**Cause.** Heartbeats go to the leader alone, and it took its own deafness for the others' death. A leader with a majority never stepped down.

**Fix.** `control.Reach`. Once a node's heartbeats have been missing for a third of `down`, the leader and the other voters all ping it. If another voter gets an
answer and the leader does not, the node is neither dropped nor forgotten, and the voters go on to ping every node. If that lasts for half of `down`, and one of them
reaches more nodes than the leader, it is handed the lead. That takes about 3 s. The faulty machine is then a follower, which the cluster already bears.

| option | why not |
| --- | --- |
| Pass heartbeats, reports, commands and registrations through another member | Four detours, and the faulty machine would stay in the way of every write |
| Hand over whenever another voter hears a node that the leader does not | If each voter misses another node, the lead goes round for ever. A count of nodes is an order, so it stops |
| Drop a member only when the other says that it, too, hears nothing | A voter of 0.4.0 never says so. With a machine gone during an upgrade, that voter could then never restart |
| Also keep the node from being marked down or given up | A node that only one voter reaches would keep its copies for ever. Giving it up only makes more copies |

Pings are compared with pings, and not with heartbeats. A process that answers the leader's pings but cannot register is at fault itself, and no hand-over would help it.

**The pair's safety** ([a ledger of two](../a-ledger-of-two.md)) is untouched. The change only withholds a proposal that is safe at any time, and uses Raft's own hand-over.

**Cost.** While a node is silent, the leader and two voters exchange about five small messages a second each, and ping it as often. A new leader waits for half of `down`
before it drops a voter. There are two new messages, `AskReach` and `TellReach`, which 0.4.0 ignores.

**Tests.** `DeafLeaderTest`. `NamesakeTest.twoProcessesOfOneNameAreNeverBothInAMajority` stages a leader that cannot reach a voter, which now handed over before the namesake was registered.
It now runs both with `TellReach` lost, where it asserts that the same sequence is staged, and with the hand-over.

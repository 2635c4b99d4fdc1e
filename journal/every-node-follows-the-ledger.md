# Every node follows the ledger

## The problem

An acknowledgement needs a majority of the ledger to *know* its cut, and a query needs the newest cut
that a majority knows, with no leader involved. The starting design had any node tell a Raft member that
an (index, term) is committed, had queries carry each tile's last touching cut, and planned each query
under the map at its cut.

## Options

These were weighed by reasoning and counterexample, not measured.

| option | verdict |
| --- | --- |
| Commit through a told (index, term) inside Raft | MicroRaft has no such call. It would mean writing to its internal state |
| Linearizable reads through the leader | Every query would stop for an election, about 320 ms, against a budget of 200 |
| Committed entries are facts that any node passes to any other, and each node applies them to its own view | Chosen |

To know a cut is then simply to have it in one's view, and a fresh-cut round is a read of a max-register
with write-back, outside Raft. A restarted node has passed its read barrier when its view shows its own
registration. The cost is that each node receives every entry, which relays keep to one message a cut.

Three simplifications followed.

- **Queries carry only a cut.** The replica knows which cuts touch it.
- **No history of maps.** A tile's box only shrinks, and a replica refuses a box or a cut that it lacks.
  So the newest tiling is right for any cut. Only the datasets must be those of the cut, and a query that
  races a change to them takes another round.
- **The ledger checks nothing.** A change names the entry number that it was planned for, and is void
  anywhere else. So the policies' checks (the same incarnations, durable through the trim point) still
  hold when it applies, and the state machine only puts and removes records.

## A wrong first guess

The seats of the rounds were at first going to be whatever Raft's voters were. Take seats {A, B, C}
becoming {A, B, D}. A write is confirmed by B and D, and a node with the old map asks A and C, who may
both lag. It answers stale. So seats change in two steps, and the second waits until majorities of both
sets know the first.

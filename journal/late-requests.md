# Requests that arrive late

## The problem

The Java client hedges a write. If the first copy sits in the socket of a paused node, the second is acknowledged and
the dataset is deleted, then the first copy creates it again when the node wakes. It can likewise bring back rows that
a retention dropped, once that is lifted. An admin request that its client gave up on can undo a later one. The
ledger's own guard starts only when a node reads the request, and the node cannot tell how long it lay there.

## Options

| option | result |
| --- | --- |
| a deadline in the request | rests on two clocks, and a deletion may come within it |
| drop requests whose connection has closed | a partition or a proxy hides the close |
| store the last deletion's cut in the ledger | exact, but a new stored field, and off until every node is upgraded |
| refuse a write after any admin command | no new state, but every new dataset would make every client send a batch twice |
| each node notes deletions and falling horizons as it follows the ledger | chosen. After a snapshot it assumes the worst, which costs a client one resend |

Clients send back the cut of the last admin command, not the newest cut: it seldom changes, and the replies that need
no token reveal nothing of the load. A client that still waits may always send again, since its call overlaps the command.

## Where a write is checked

A node that wakes has an old map, so one check at the door passes. The write is checked whenever the gateway acts on
a newer map: when it makes a batch, when it picks a stream, and before each attempt to create the dataset. What it sent
by the old map is harmless, because a deleted dataset's id is never used again and a falling horizon closes every stream.

## A wrong guess

The first test expected 409 throughout. A node that has sent the rows to two streams cannot say that nothing was stored,
since the command may have concerned another dataset. It gives 503, and the next attempt gets the 409.

# Accepting a loss

## The problem

With [five voters](five-voters.md) the ledger outlives two machines, but a write is acknowledged on two disks. If both go before the third has it, its tiles wait for that chunk for ever.
No answer was wrong. But the buffer had one trim point, so it filled and every dataset got 429, a node that restarted never got ready, and the only way on was `recover` and a new cluster.
`aTileWithOneCopyLeftStopsNoOtherDataset` showed the same stop for a tile with one copy.

The hard part is that slices are pushed before their cut. So each replica may have any of the lost rows, in memory or in files, and a lost machine may come back with all of them, at any moment.

## Keeping the replicas equal

Only the last of these was built. The others fell to a counterexample on paper.

| option | verdict |
| --- | --- |
| Treat the chunk as empty | Replicas that had its slice differ from the others for good |
| Take the rows out of those | Nobody knows which rows they were |
| Hand the tile over to a new one | Each new replica scans by itself, perhaps from a different old one |
| Keep one replica, and copy it | It leaves one copy, just after two machines were lost. If that one crashes before its checkpoint, it gives two answers for one cut |
| Drop every copy that stands between the stall and the acceptance | A sound replica passes through those cuts as it catches up, and may write a checkpoint there. A crash of all three then loses the whole tile |
| **The same, but all later chunks count at the acceptance's cut** | Chosen. No sound copy ever stands in between, so a copy's cut alone says whether it may have the lost rows. No file gains a field. The store already takes a large cut in pieces |

A copy that returns just before the acceptance could still carry every replica past the stall, and then all would be dropped. So the ledger first records the chunks as missing, and from then on no replica takes them.
The leader accepts only when every running holder has said, with that record in its view, that it is stalled.

A replica that did get the rows is no obstacle but a copy. Once it has saved them the stalled ones copy its files, and nothing is lost or asked.
Our first plan was to trim past the stalled ones, which makes them copy with no new code. But two absent nodes and one lost disk would then have cost the whole tile, and the guarantees cover that. So they keep their files, and the buffer its chunks.

## Letting the others go on

A tile that cannot be saved gets its own trim point, and the buffer keeps only the chunks that have touched it since. Each kept chunk pins a whole file of the buffer, so writes to that tile are refused until it can be saved.
A tile with one copy is refused from three quarters of the buffer on. At the full buffer it would be too late, since its own chunks may be all that is there.
Closing the tile ahead of the feed would let that dataset's new readings in too. That is not built.

## The command

| question | answer |
| --- | --- |
| Is `Gridfold-Admin-Cut` enough? | No. A loss can change with no admin command, and the Java client sends a request again after a 409. So the request also names the loss by an id |
| How does it know when, and how many? | Each entry now has the leader's time, and each chunk its rows. The readings' own times would cost three numbers a chunk, and a feed is replayed by when it was sent |
| Why "up to"? | A chunk's rows are not counted by tile, and some tiles may have got theirs |
| Why wait for `give-up`? | Two nodes that restart together look just the same for some seconds |
| A tile with no copy at all? | The same command puts an empty tile in its place. It has a new id, so a returning copy is a stray folder |

## Runs

The `loss` drill starves all but two machines of chunks, and each other node of slices from a random moment. The two are then paused or lose power. They return, with or without their disks,
from 0 to 6 s around the acceptance, and half of the seeds crash all the others just after it.

| what | result |
| --- | --- |
| 1,575 seeds of that drill, of which 1,179 accepted a loss | none failed |
| 2,100 seeds of the simulation | none failed |
| `lost-write-is-named`, on three real nodes | held |

The drill's first run failed 129 seeds of 157, by its own fault: its sensors' names were longer than the limit, which only the front ends check.
`chaos` does not accept losses, since its checker holds every acknowledged reading to be kept.

# A horizon that falls

## The problem

A dataset's horizon only rose. After a retention was lifted, older rows were acknowledged and appeared
in no answer, so a restore could report success and store nothing. And the horizon was the clock less
the retention, so one second in which all clocks were a year ahead emptied the dataset for good.

## Letting older times in again

Replicas shed dropped rows when they next compact, each at its own time.

| option | result |
| --- | --- |
| Lower the horizon, and nothing else | 77 of 210 seeds fail. Dropped rows return on some replicas, a row sent again is taken for their repeat, and removed tiles leave holes |
| Store each row's cut, and hide those from before the drop | Not built. It costs every row, for a rare command |
| Lower it once every replica has compacted | Not built. One absent node would block the command, which must take effect at a cut |
| Clip the old tiles at the old horizon, and add an empty tile below it | Chosen. The store, the queries and the copies do not change |

The last rests on a rule that held already: what a tile answers for only shrinks. `recover` has no map of
the tiles, so the dataset also records each fall with the ids of the tiles and streams that it ended.

Three more things were needed.

| what | without it |
| --- | --- |
| The entry that lowers a horizon carries no chunks, since chunks apply before the change | 20 of 210 seeds fail |
| The same entry replaces the open streams | A second copy of an acknowledged batch lands late, and dropped rows return |
| A gateway that sent a batch again after a change to a dataset waits for that copy | The reply says `expired`, and the row then appears |

No seed of 210 finds the last two, so `EarliestCutTest` stages each.

## Deciding what has expired

Taking expired rows out at the gateway would save the buffer some bytes, but the horizon may move
either way before the cut. So all rows travel, and the gateway counts them against the horizon at the
write's cut. It remembers five seconds of horizons for that. With its newest horizon instead, about
one seed in eight fails.

## The clocks

A horizon rises by at most twice the time that the leader has run since its last move. The leader
counts its own ticks, so an outage or a pause earns nothing, and nothing is stored. Time at the same
speed would never catch up. A command moves it at once, since an operator has then looked.

It rises by the earliest of the members' clocks and falls by the middle one. Falling by the earliest
would let one slow clock take it back a year, from where it needs a year to return. With only two members up
there is no middle. A longer retention then goes by the earlier clock, since the simulation showed a fast one expiring
90 minutes of rows that should have been stored. A slow one only keeps too much, and the status says so.

## The earliest cut

Counting a batch's sends is not enough. A healthy cluster closes streams, and their writers turn
batches away, which would give `earliest_cut` to writes that never needed it. So each copy has its own
id, and a writer remembers its replies for six seconds. Its refusal is then a promise, and a copy whose
reply was lost is not stored again.

## Checking from outside

`chaos` sees a horizon only in listings, eight a second. A short retention moves each second, so the
highest horizon before a fall would often be unknown, and hundreds of rows with it. The dataset whose
retention changes therefore has retentions of whole days, which move every ten minutes, and batches that
are days old. The simulation reads the ledger, and checks short retentions exactly.

The first such run broke `queries-go-on`, once in 10,375 queries. A node that talks but does not hear was
never taken for silent. A query lost 0.7 s on it, found the horizon moved at the next replica, and
waited 2.1 s more for the first. A peer whose probes go unanswered for half a second is now passed over,
whatever else it sends.

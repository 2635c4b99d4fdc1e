# Ledger groups that are over

## The problem

A starting member asks the members that its disk names. If they were replaced long ago, one of them
must say so. But a former member could be emptied or rolled back, rejoin as a plain node, and be
ready without ever learning of the change. One more old disk, however much later, revived the group.
A wait of 2.4 s made that rare, so timing decided safety.

`OldLedgerTest` stages it on six whole nodes, with one disk at fault at a time. Before c97b845 an
export got cut 20 after a reply with cut 36.

## Options

| option | verdict |
| --- | --- |
| An empty member helps no majority until all its fellows have answered from their own knowledge | They already must. In the failing case they do, and their knowledge is old |
| Bind a seat to a disk's identity, so that only a real majority admits an emptied node | The rolled-back member and the one that was away are such a majority. It would also stop a pair with one empty disk |
| Before it is ready, every node asks a majority of the members who they are | Sound, and needs no change in the ledger. But a thousand starting nodes would all call the seats, and it needs a second roll call. Not built |
| **The ledger names its members, and every node stores them before it is ready** | Chosen: one field, no new message, and no write until the members first change |

## Why it is enough

Each change of members is stored by two electors of the old group, and a member that starts must hear
from both, or be one of them. So it is enough that a disk which has lost the change gets it back
before the next disk may be lost, that is, before its node is ready.

The leader puts its committed members in the same entry as each registration. That entry was planned
after the node's start. Any change that counted the node's lost copy is therefore either among those
members already, or is the very next one, and then they still include the node. In the first case the
node stores them (`node.Witness`). In the second it is not ready until its own log has reached its
registration. No step depends on time.

## What is left, and why no rule can close it

Take members A, B and X, and two histories.

1. All three lose power, and B's disk is lost. They must heal with no operator.
2. X is cut off. A and B replace it, which they must do with no operator, and later are replaced
   themselves. Then A is rolled back, B is emptied, and the three meet where nobody else is reachable.

The three disks are the same in both, and so is every message. Whatever heals the first revives a
group in the second. No third disk can be made to matter, since X never heard of the change, and the
successors may have joined after A's copy was taken. So two disk faults at once is the most that any
protocol with those two duties can demand, and it is what this one now demands. Two lost disks are
outside the guarantees anyway.

The wait and the question to the founders stay, since they catch some of those double faults. They
do not catch the one in which X never restarted: the blank member does not wait before it votes.

## A founder that never settled

Two founders could elect a leader while the third had answered them but was still blank. One lost
disk then made a blank majority, which must wait for an operator. Telling a founder that was never
filled from one that was emptied would need an identity for each disk. It is simpler that the case
cannot arise: since 6a5633a nobody stands for term 1 until it has heard every founder say that it is
not blank. All three had to be up for a first start already.

So the storms no longer excuse a run that ends waiting (207 of 100,000 did), and the simulation again
harms disks before every founder has been up. With the new rule taken out, 5 of the first 3,000
storms fail.

## Runs

| commit | run | failed |
| --- | --- | --- |
| 00ccec4 | storms 0 to 99,999, with 342,620 damaged disks | **seed 86069** |
| 80bb2ce, before its rebase | the same, with 345,647 | none |
| the same | `TurnoverTest`, seeds 0 to 9,999 | none |
| 80bb2ce | the simulation, seeds 1 to 10,000 | none |
| 4007f6a | storms 100,000 to 199,999 | none |

Seed 86069 was this very hole. A storm's hosts run only consensus, with no ledger to tell them the
members, and the storm took an emptied former member for recovered as soon as a leader had no seat
for it. We had left that alone, expecting the wait to cover it. Now the storm tells that host the
members at the same moment, and goes on a millisecond later if they are stored. The extra write shifts
the seed's later draws, so its passing shows nothing. Its case, with the absent member running on, is
staged in `OldLedgerTest`, and fails there if `Witness` is taken out.

The first election's extra round also shifts every older seed, so the lists of seeds that once failed
need no longer meet their bugs.

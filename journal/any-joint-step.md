# Any joint step

## The problem

The ledger could [swap one of three voters](swapping-a-voter.md), through a fifth voter that agreed to whatever the two stayers did.
[A ledger of one must grow to three](growing-from-one.md), and one of three to five. One voter at a time does not get there: 3 to 5 passes through
four, and MicroRaft commits on any two of four.

## Options

| option | verdict |
| --- | --- |
| One promotion at a time | Unsafe at four. From one to three it passes through a pair, which stops if either is away |
| A weighting for each kind of step, as the fifth voter was | Each needs its own proof, and most joint quorums are no weighted majority at all |
| Override MicroRaft's counting | It is private, in several final classes |
| **n + 1 phantoms beside the n voters** | Chosen, from the study of the ledger, which had not tried it |

A majority of 2n + 1 is n + 1. So the real voters never suffice, and the phantoms alone do. They vote, and hold an entry, exactly when `Group.isQuorum`
says that the real voters have. That one method is now the whole rule. A vote counts towards it only if MicroRaft's own tally took it, so terms and repeats are judged as before.

A step has lists of leavers and newcomers. The stored field is the same, and one name reads as a list of one. Between two voters and three there is still no
joint group: it would need both of the pair, just as the direct change does, and take two entries more.

## A sole voter gets phantoms too

MicroRaft makes a sole voter the leader as it starts, with no ballot that we could refuse. That was harmless while a ledger of one never grew. But a grown founder's
log begins with a group of one. On an old folder, on an empty one, or while it replays the log from entry 1, it would elect itself. This is why the storms had never damaged a disk in a group that had ever had one voter.

With two phantoms it holds a ballot like any other member, and wins only when its guard lets it stand. It also never stands with a log that ends before the newest group that it has heard of.
The rule that no peer may wake a blank sole voter went.

## What the storms showed

Two storms are new. One grows a lone founder to two or three, strikes at each step, and may then put its disk back to any earlier time. The other changes among two, three and five voters, many at once.
The phantoms themselves passed at the first try, with no lost commit in any run. What failed was around them:

| first run of 300 | cause | cure |
| --- | --- | --- |
| 58 growth storms | Damage left only the start of a grown founder's log, which says that it is alone, so it stopped for good | With seeds it stays dormant, and goes on once it hears of a larger group. With none it stops, as before |
| then 2, seeds 51 and 282 | The founder lost its disk while the newcomer knew only the joint group as committed. The founder was all of the old side, so that was a blank majority | A joint step that only adds is never undone, so only its new side is judged |
| the failover test, with a worst case of 1,402 ms against its limit of 900 | Two candidates split the vote several times in a row: each retried after a random time, but only at its next heartbeat, and those were in phase. Three plain voters have no phantoms, so the change had only moved what each seed does | Voters retry one heartbeat apart, in the order of their names |

| 5,000 failovers, ms | median | p99 | p99.9 | worst | over 900 |
| --- | --- | --- | --- | --- | --- |
| retry at random | 323 | 496 | 889 | 1,543 | 4 |
| retry in order | 323 | 491 | 548 | 554 | 0 |

After that, 5,000 seeds of each of the five storms passed, with 7.8 million commits, 234,835 terms and 114,884 damaged disks.

# Five voters

## The problem

The ledger had three voters however large the cluster. A test of 0.4.1 on real processes showed two outages that an operator of five machines would not expect.

| script | 0.4.1 | now |
| --- | --- | --- |
| `two-of-five-machines` | 3 of the 10 pairs stop the cluster for good, though `recover` found every reading on the other three | served all readings and took a write after 4 s |
| `restart-after-a-lost-member` | 503 until the trial ended, 75 s later | served after 4 s |

[The voucher](the-voucher.md) alone would mend the second, since its member only restarts. With five voters it may reboot too.
[The joint step](any-joint-step.md) and [the roll call](the-roll-call.md) already worked for five, so what was left was the choice of voters.

## Choices

| question | options | chosen |
| --- | --- | --- |
| Five have lost one, and no machine can replace it | Stay at five, or go to three | Three. Four of five bear one more loss and never two. Three of four machines bear one too, half of the pairs, and then have a spare. The lost node can also be forgotten |
| Five have lost two, and there are spares | Swap two at once, or shrink and grow | Shrink and grow. Three living of five bear no loss, and three of three bear one, so the first step already gains. It needs no search over pairs of candidates |
| Zones of three, one and one machines | Five voters, or no zone with a majority | Three voters. Whoever names zones says that those machines fail together |
| When is a silent voter replaced? | After `give-up`, 60 s, as before; or after `drop-voter`, 20 s | 20 s. Before, a spare machine made the window three times as long as it was without one |
| A zone's only node is down or full. Where does a stream's third replica go? | To a running node of another zone, as before; the same, but acknowledge only across zones; or to that node all the same | To that node. The first lets one zone acknowledge alone. The second needs zones in the writer's count, and stalls whenever the lone replica is slow, just as the third does. The price is a buffer with two copies until the node is back or given up |

The buffer keeps three copies. Five would cost about 16% more CPU a row, by the study of the ledger. So two lost machines can take a write with them: see [accepting a loss](accepting-a-loss.md).

## What five cost

In the simulation, with messages of up to 1 ms and no CPU cost: 1,000 lone requests through random nodes, on four machines and on five. Times are the median and the 99th percentile, in ms.
Messages are for each request, and those of writes include 50 ms of idle traffic.

| nodes, voters | a round | its asks | a write | its Raft messages | all its messages |
| --- | --- | --- | --- | --- | --- |
| 5, 3 | 1.28, 1.92 | 1.4 | 5.8, 9.9 | 9.4 | 27 |
| 5, 5 | 1.36, 1.96 | 2.6 | 6.0, 10.4 | 18.9 | 39 |
| 48, 3 | 2.65, 9.11 | 2.9 | 29.9, 44.1 | 11.0 | 128 |
| 48, 5 | 2.68, 9.11 | 3.9 | 29.8, 47.8 | 22.1 | 148 |

So the wait hardly changes, a round has one more ask, and Raft's messages double. The CPU that those take on real nodes was not measured.

## Runs

| what | result |
| --- | --- |
| 1,050 seeds of the simulation, a third with zones. 104 lost two machines for good, and 39 a zone | none failed |
| the steps drill, seed 1, on four machines, on five and in three zones: 3,661 trials | none failed |
| the whole steps drill, seed 77: 12,176 trials | none failed |
| five real nodes of 0.4.1, all stopped and started on this code | five members, and the same counts |
| `chaos --nodes 5 --zones --faults lose-two,lose-zone`, seed 1, at 1,500 readings a second, with three such faults | passed |

## Tests that assumed three

Most used five machines only to have nodes outside the ledger. They keep their nodes, on three or four machines.

One looked like a real fault: a trial's copy of a node called the live cluster. The test's nodes had become voters, and so had a log. They were given the address of a node that had left or moved,
which that log's older map can still have, and a folder that is given an address which it remembers counts as not moved.
We first took that for the documented rule, and kept those nodes out of the ledger. A checker then showed the harm: when the live node restarted, the copy took its name, and the trial's writes went into the live data.
With no leader a voter's view stays at its last snapshot. A start now reads its log to the end, and judges by that map whether it has moved.

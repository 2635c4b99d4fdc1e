# Bugs found by the simulation

The protocols were written before they had ever run. The first 300 seeds all passed, and so did the next 90, so the first worry was that the checks were blind. The counters showed splits, moves, trims and snapshots during the faults, and [planted bugs](planted-bugs.md) were caught. What found more was aiming: faults that wait for a chosen kind of message, the loss of one kind of message, and shorter gaps between faults. Before that, 2,500 seeds found only failures to heal; after it, the 504th broke P1.

A seed means something only on the commit where it failed. They are kept in `seeds-that-failed.csv` all the same, and `HealingTest` stages four of the bugs directly. The starved hand-over, the repeated copy request and the deletion's cut have no staged test.

## In the product

| seed | invariant | cause | fix |
| --- | --- | --- | --- |
| 504, 3209, 14001 | `P1_SYNCED_TWICE` | When other machines were given up, placement preferred a second node on a machine already in the set. Those two were a majority, so a write was acknowledged from one machine. Reading the code showed the same hole in trims, layer switches, dropping a replica and ledger seats | Copies count only if they span two machines, in any cluster of three or more. A seat stays vacant rather than doubling a machine |
| 391, 950 | `HEALS` | A draining node that held nothing was removed from the map as soon as it was down. A restart then made it an ordinary node, which took data again, perhaps after its operator had seen "drained" | A silent node stays in the map for ten give-up times. Keeping it for ever was the alternative, but then a name could never be used again |
| 1378 | `HEALS` | A starting node knows only its founders or seeds. Once those had all been drained or lost, a plain restart could reach nobody | The leader calls the nodes that are down. Storing addresses in the folder was the alternative, but does nothing for an emptied one |
| 17398 | `DELETED_STAYS_DELETED` | A deletion's gateway caught up by snapshot, past both the deletion and a later write. It reported the snapshot's cut, at which that write was visible | It answers "unavailable", since it cannot know the cut |
| 134263 | `P1_SYNCED_TWICE` | The fix above counted only machines that had joined. With one founder away from the start, the cluster seemed to have two, and did not spread | A founder that has yet to join counts as a machine |
| 10125, 23556, 43523, 61945, 85579, 89056 | `HEALS` | A node fills four replicas at a time. After a restart, hand-overs to planned tiles took all four turns and waited for the tiles that they replace, which needed a turn. No node ever got ready | Hand-overs have turns of their own |
| 108169, 118631 | an exception | A request for a copy arrived twice. The node kept the first checkpoint but described the second, and stopped when asked for bytes past a file's end | It describes the one that it keeps |
| staged after 11789 | `HealingTest` | An emptied ledger member applied entries, and so showed as `up`, before its log counted. Replacing the next disk would have left a majority without logs | It is ready only once its log counts |
| scale drill | message counts | A seed is dialled by address but answers by name, so it looked silent, and every joiner pinged it for a minute. The idle leader of 1,000 nodes handled 6,374 messages a second from 654 peers | Probes of seeds end once there is a map: 1,282 messages and 38 peers |

## In the simulation

| seed | cause | change |
| --- | --- | --- |
| 601, 11789 | One founder had not yet stored a log when another's disk was emptied. That is two lost disks, and the ledger waits for an operator on purpose | No disk is harmed until every founder on another machine has once been `up`. Asking whether `up` implies a log found the bug above. The exception has [since been removed](groups-that-are-over.md#a-founder-that-never-settled) |
| 37490 | A restart that a disk fault had put off fired after the faults had ended, 8 ms before the final loss of a machine. Two ledger members were gone at once | Pending restarts happen when the faults end |
| 139884 | A node was muted toward every host, then a relay joined, and it answered through that one. It was no longer cut off | Adding a host ends the isolation that the check assumes |
| history drill | The export of 8,100 tiles outlasted the 20 s in which a small cluster must answer a retried request. No promise bounds a whole export, and each page keeps its 5 s | It gets one try of up to 60 s, and its time is reported |

## Runs

| commit | seeds | failed |
| --- | --- | --- |
| 6f65eb9 | 1 to 100,000 | 6, all the starved hand-over. Each passes on that commit with only its fix added |
| 2ae1e62 | 48,000 from 100,001 on | 4: 108169, 118631, 134263 and 139884. Each passes on that commit with only the fixes added |
| 402a2f1, with every fix above | 70,000 from 200,001 on, as many as fitted in ten minutes | none |
| 9d207ce | 100,800: the first 3,600 of each of 28 blocks of 10,000, between 80,000 and 380,000 | none |

The 100,000 took 18 minutes on 16 shared cores. They checked 8,727,728 answers; 11,731 of those had too many writes in doubt to scan. While faults ran, cells split in 98% of the seeds, segments sealed in 98% and compacted in 80%, the buffer was trimmed in 80%, the ledger took a snapshot in 73%, tiles split in 53% and replicas moved in 39%. Disks were emptied, rolled back or damaged in 45%.

The rarest bugs came once in about 50,000 seeds, so more are likely at that depth.

# What no start can tell

Two kinds of known issue became stated limits. For each there are two histories that leave the same disks, the same memory and the same messages. One must be served, or must not be, so the other is treated alike.
[The voucher](the-voucher.md) tells them apart unless the machine has rebooted, so the limits speak only of reboots.

## Old disks that nothing contradicts

**A lone node.**

1. It takes a write, loses power, and starts. It must serve: its copy survives a power loss.
2. It takes the same write, and its disk is copied. It takes another, and the machine then boots from the copy.

After the boot, every byte that the program can read is the same. A clock does not help, since an outage may be of any length. Only a counter in hardware, or a client that names its last cut, would; a new client has none.

**Three members, A, B and X.**

1. All lose power, and no other node is in reach or none is named on their disks. They must heal with no operator.
2. X stops. A and B go on, and may even hand the ledger to others. Then both boot from disks of the moment when X stopped, and X starts.

The three disks are the same in both. The same holds if B is empty in both histories, since a power cut with one lost disk must heal too. So it is enough that one of the two goes unnoticed.

| case | caught without a reboot | the limit |
| --- | --- | --- |
| a lone node | `aLoneNodeOnAnOldFolderDoesNotShowLess` | `afterARebootOfAllTheOldFoldersPassForTheNewest` |
| all three | `norDoThreeThoughTheyThenReboot` | the same |
| two former members | `twoOldDisksReviveNoFormerLedger` | `unlessTheirMachinesHaveRebootedAndNobodyInReachKnowsBetter` |

## A reboot while another member is away

1. X stops, and B reboots on its own disk.
2. A is cut off, and B and X acknowledge a write. X stops, and B reboots on its disk from before the write.

A and B see the same in both. The second has one old disk, which the guarantees cover, so they must not serve. They could only if no write ever rested on B and X alone, and then cutting off A would stop the writes.
So after a reboot B needs X. Among five, three others are enough, since one of them is in any majority that B was in.

`aMemberMayRestartWhileAnotherIsAway` and its two siblings now pass. `aMemberWhoseMachineHasRebootedNeedsBothOthers` is the first history, and `butNotIfItsDiskMayLackWhatItWroteWithTheAbsentOne` the second.

**Most members reboot while all other nodes are away.** They see what the former members of the first limit see. Here there is a choice, since their disks name nodes that could know better: wait, or risk a stale answer.
Time may be lost and answers may not, so they wait, unless those nodes are all on one machine, whose loss must be borne.
`restartedMembersServeWhileAllOtherNodesAreAway` now passes, and `butWaitForOneOfThoseIfMostHaveRebooted` asserts the wait.

# Trusted disks

## The problem

After a power cut one machine of three stays dead. In a review of 0.5.1, the two sound nodes served nothing for the 77 s that the script ran. With `--absent` they served after 4 s.
[The wait is needed](what-no-start-can-tell.md#a-reboot-while-another-member-is-away): the same two disks may lack a write that only the dead machine knows, if one of them has gone back.

## The options

| option | result |
| --- | --- |
| give up the wait | plain Raft. A restored disk then loses acknowledged writes, which `butNotIfItsDiskMayLackWhatItWroteWithTheAbsentOne` stages |
| only `--absent` | needs an operator, at night too |
| **`trust-disks`, off by default** | a silent member counts as absent after `drop-voter`, 20 s, in the roll call and in the probation. The same two nodes served after 23 s |

Turn it on if no node's disk is ever restored from an image or a snapshot, no copy of a folder runs beside the cluster, and the disks honour `fsync`.

The first design trusted every start. But an empty folder, a log that its voucher shows to be old, and a damaged log are known to have forgotten, so those still wait. The damage is stored as a blank log, or a second start would trust what the first had written afresh.
`butNoEmptyOrDamagedLogIsTrusted` checks that. Damage to the very last record looks like a torn write, and was not noticed [until 0.6.1](an-operators-word.md#a-torn-write).

A lone node with the option does not [ask after a reboot](a-lone-founder-asks.md), since it is never an image.

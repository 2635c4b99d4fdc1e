# An operator's word holds once

## The problem

`--absent`, `ledger/trusted` and `trust-disks` each end a wait that safety needs. Independent tests lost acknowledged writes through all three, with no lie told: [an option stayed in a file](bugs/leftover-absent-loses-write.md), [a file stayed in an image](bugs/image-with-trusted-file-answers-alone.md), and [damage passed for a torn write](bugs/trusted-disk-with-bad-last-record-loses-write.md).
The fixes could change no message, since 0.6.0 must upgrade node by node. Each only makes a start wait in more cases, which the model's search already covers.

## The absent

| option | result |
| --- | --- |
| warn in the status | the loss stays |
| never count it on a blank member | mends the find, but not a disk that has gone back |
| record in the folder that it is spent | an empty or older disk has no such record |
| **bind it to the last start that the folder knows, and record that too** | peers exchange the starts that they have stored before any answer of a roll call. So an empty or older folder hears of the replacement first, and needs no rule of its own |

The record is still needed, or a second start would bind the word to the replacement. A start without the option deletes it, so the word can be given again.

## The trusted file

| option | result |
| --- | --- |
| count it only if it appears while a start waits | ends the documented way to put folders back, which scripts use |
| count it only if it is newer than the boot | the find's image started with no reboot |
| compare it with the log's `ctime` | by reading: a `chown` before each start, as Kubernetes may do, would void every file |
| **compare it with the boot, the voucher's last write and the log's birth, and let it lapse in an hour** | the first covers a machine's image, the second a snapshot that is put back, the third a copy, and the last a snapshot that is mounted elsewhere |

A wrong clock can make a start ask again. A file that appears while a lone node waits counts whatever its time.

## A torn write

| option | result |
| --- | --- |
| count any bad tail as damage | a power cut is what tears writes, and the option is for power cuts. A log that was cut off at a record would still pass |
| write each record twice in one sync | no second sync, but one bad sector takes both |
| **keep `ledger/reach`** | a second sync, only with the option |

My first plan counted such a log as blank, as for other damage. But two torn logs from before the option was set would then have been a blank majority, which needs an operator though all three members run. A mark of its own only keeps the member from doing without the silent.
Using that mark for certain damage too was a mistake, which [lost writes](bugs/damaged-trusted-log-counts-beside-an-empty-one.md). Such a log counts as blank again.

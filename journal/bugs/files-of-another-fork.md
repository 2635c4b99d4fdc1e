# Files of another fork in a stamped part

**Found by** reading, and then shown in the simulation.

**How it showed.** A sum of 5,005 where 10 was due.

**Cause.** A part with the stamp was trusted whole.

**Fix.** A tile is set aside if the ledger lacks the entry that its manifest names, whatever the stamp.

From level 2 on, each file of the buffer begins with a record that names an entry too, and is judged in the same way, also by `recover`. A checksum of each chunk in the ledger would have changed a layout on the wire.

An independent test found that this stopped a lone node whose damaged log had been accepted, if a file was begun in the lost end. It now sets a file aside and goes on if the ledger counts none of its chunks (`aLoneNodeGoesOnIfTheLedgerCountsNoChunkOfThatFile`).

**A damaged first record** hid the entry. The end mark now names it too, in 16 bytes that were 0 and that 0.5.0 ignores, so it costs no room and needs no level (`Provenance`).
Setting such files aside was not built: it would stop a lone node over a record that holds no reading.

**A file of 0.5.0** names no entry. From level 2 on, the notes list those that a start took over, each with the checksum of its first chunk. One that is not listed counts as another fork's. A start reads the headers of such files once more.

**What is left.** A file that is damaged at both ends, or has format 1, cannot be told from the node's own (`norIsOneThatIsDamagedAtBothEnds`, expected to fail). Nor can one of 0.5.0 that is there at the upgrade, or is damaged at either end. `recover` does not use the list.

**Test.** `TwoForksTest.soIsAPartOfAFolder`, whose new case fails without the fix. So do `MixedForksTest.aBuffersFileOfAnotherForkIsInNoAnswer` and `aNodeOfThreeSetsItAsideAndServes`. So do `norIsOneWhoseFirstRecordIsDamaged` and `norIsOneOfTheReleaseBefore`.

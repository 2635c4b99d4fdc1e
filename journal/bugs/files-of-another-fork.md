# Files of another fork in a stamped part

**Found by** reading, and then shown in the simulation.

**How it showed.** A sum of 5,005 where 10 was due.

**Cause.** A part with the stamp was trusted whole.

**Fix.** A tile is set aside if the ledger lacks the entry that its manifest names, whatever the stamp.

From level 2 on, each file of the buffer begins with a record that names an entry too, and is judged in the same way, also by `recover`. A checksum of each chunk in the ledger would have changed a layout on the wire.

An independent test found that this stopped a lone node whose damaged log had been accepted, if a file was begun in the lost end. It now sets a file aside and goes on if the ledger counts none of its chunks (`aLoneNodeGoesOnIfTheLedgerCountsNoChunkOfThatFile`).

**What is left.** A file from before the upgrade, or one whose first record is damaged, names no entry. `norIsOneWhoseFirstRecordIsDamaged` is expected to fail. Setting all such files aside would drop sound copies at every upgrade. Left to try: setting aside only those with a damaged first record, and listing those of 0.5.0 at the first stamp.

**Test.** `TwoForksTest.soIsAPartOfAFolder`, whose new case fails without the fix. So do `MixedForksTest.aBuffersFileOfAnotherForkIsInNoAnswer` and `aNodeOfThreeSetsItAsideAndServes`.

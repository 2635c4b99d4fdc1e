# Two files of `recover` with one cut and one size passed for one

**Found by** an independent test of [the fix for restores that answered in part](restore-after-giving-up-answers-in-part.md).

**How it showed.** The first was restored, and a merge of the second broke off. A query got 200, with 100 of 200 readings.

**Cause.** Such a file names no writer, so it was known by its cut and size.

**Fix.** A checksum of its content replaces the size. It is taken while the file is checked, and is a CRC-32, so that it is independent of the frames' own CRC-32C.

**Test.** `BackupFileTest.twoRecoveredOnesOfOneCutAndSizeAreToldApart` fails without the fix.

# `recover` saved another segment that had the same outline

**Found by** reading [the check for such segments](recover-mixed-two-histories.md), and then shown in a test of the store.

**How it showed.** A sound segment that differs from the manifest's in one reading's sensor was put in its place. The salvage gave that reading as the tile's own, and reported no loss.

**Cause.** A file that failed the manifest's checksum counted as damaged unless its size or outline differed. An outline has only bounds, counts and sums.

**Fix.** Damage also fails one of the file's own checks. So a file that fails the manifest's checksum, but is sound in every word, is another segment, and is left out and named.
`Image.areSound` finds each block by its check word, and so covers the blocks that a salvage does not read.

**Cost.** One more pass over a file that fails the checksum, only in `recover`.

**Tests.** `DamagedSegmentTest.aSoundSegmentThatIsNotTheManifestsIsLeftOut`, and `noneLeavesItSoundEnoughToPassForAnother`, which flips each bit in turn.

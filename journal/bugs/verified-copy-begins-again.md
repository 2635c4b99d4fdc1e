# A repair's copy began again at its very end, or dropped its pace

**Found by** a reading of [the design for slow copies](../closing-a-tile-to-copy-it.md), and then shown in the simulation. No real nodes were tried.

**How it showed.** With a verification of 10 s, one late row made a whole tile be fetched twice. And with one late row in each live request, a copy that was paced at 4 KiB a second took 20 kB in two seconds.

**Cause.** A copy asked whether the buffer had passed it before it was verified, and not after. Once installed, its files have other names and cannot be topped up.
Any third pass ran [with no pace](../steps-in-flight.md#late-rows-that-outran-a-repair), however quickly the passes were shrinking.

**Fix.** Verifying and installing are now two steps, and the copy asks again between them. It remembers each verified file's checksum, so a further pass verifies only what it adds.
The third pass may take half as long as the longer of the first two, the fourth a quarter, and so on. A pass exceeds the pace only by the factor that it needs for that. So all further passes together take no longer than that one.

**Cost.** Such a repair may take up to half as long again, or twice as long if its second pass was short. The test's took about 5 s more, on 50.

**What is left.** The pace still gives way where late rows in live requests would keep the passes from halving. That is a choice: the [other ways](../closing-a-tile-to-copy-it.md#late-rows-inside-live-requests) refuse a live feed, or leave the tile on two copies.
A trim can still pass a replica between the renaming of its files and its first checkpoint, as it can any replica that is behind a half-full buffer. That moment does not grow with the tile.
Both are known issues: [the pace](copy-exceeds-its-pace.md) and [the renaming](installed-copy-begins-again.md).

**A find on the way.** The new timing failed `ClosedTilesTest.noTileWaitsLongerThanOneRoundForItsNextTurn`: a flipped bit was found after 5.74 s, with rounds of 5 s.
A round was paced to take all of its time, so any shift of a tile's turn, as when another is repaired, made it late. It now leaves 4% to spare, and so reads that much faster. That is slack, and no bound.
A tenth was tried first. It moves every seed with tiny thresholds, which 4% does not, and one case of `LastCopyTest.aLossAmidAGrowthIsNamedWhole` then broke `P1_CHUNKS_KEPT_TWICE` just after the loss was accepted.
The audit named a chunk whose only copy that test destroys. That was [a fault of the audit](audit-counts-an-accepted-chunk.md), and not of the server.

**Tests.** `SlowCopyTest.aLateRowThatIsTrimmedWhileItIsVerifiedDoesNotMakeItBeginAgain` and `aFewOfThemNeverMakeItExceedItsPace`, which both failed before.

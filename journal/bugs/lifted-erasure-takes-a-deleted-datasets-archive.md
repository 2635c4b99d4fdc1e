# A correction destroyed the archive of a deleted namesake

**Found by** an independent test of the leads that a review had listed.

**How it showed.** `speed` was backed up with `--keep`, deleted and made again. Ten wrong rows of the new one were erased by time, and the erasure was lifted. No restore then gave any of the old 1,000, and `--rewrite` deleted their object.

**Cause.** `SavedErasure.reaches` took every earlier series of the name, lifted or not, and nobody counted those matches.

**Fix.** A lifted erasure reaches only its own dataset. One that stands still reaches earlier namesakes, but a restore says so, and `--rewrite` counts the matches and asks. [The options](../keeping-the-only-copy.md#an-erasure-and-a-deleted-namesake).

**Cost.** Such a `--rewrite` needs `--yes`, and reads those objects once more.

**Test.** `ErasedBackupsTest.aLiftedOneReachesNoOlderSeries` and `anErasureReachesOlderSeriesOfItsNameButNoLaterOne`.

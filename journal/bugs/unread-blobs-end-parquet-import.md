# A column of pictures ran a Parquet import out of heap

**Found by** an independent test of [the fix for unmarked text](unmarked-text-hides-hemispheres.md). No release had it.

**How it showed.** 25,000 rows with an unused picture of 40 KB each ended an `import` that had a heap of 1 GiB.

**Cause.** Every unmarked binary column was decoded, 10,000 cells at a time, to search it for hemispheres.

**Fix.** A column whose cells take over 1 KiB on average, by the file's footer, is not searched. Long cells that a dictionary repeats look short there; that was not tried.

**Test.** `ParquetTest.aColumnOfPicturesIsNotRead`.

# A Parquet export filled a small heap

**Found by** an independent test of the tools.

**How it showed.** Six million readings ran the command out of a heap of 128 MB.

**Cause.** The library holds up to 128 MiB for a group of rows, whatever the heap.

**Fix.** A group takes an eighth of the heap at most. So a command with under 1 GiB writes smaller groups.

**Test.** `ParquetIT.anExportMayBeLargerThanItsCommandsHeap`, seen to fail without the fix. The six million now export too.

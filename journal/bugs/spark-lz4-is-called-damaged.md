# A sound file in Spark's LZ4 was called damaged

**Found by** an independent test with real files and public reports.

**How it showed.** A page of over 255 KiB refused its file.

**Cause.** Hadoop splits such a frame into chunks, and Hardwood 1.1.0 expects one.

**Fix.** That of [the changed values](spark-lz4-changes-values.md).

**Cost.** None beyond that.

**Test.** `ParquetTest.sparksLz4GivesTheNumbersThatItHolds`, with a large dictionary. It failed without the fix. The case that first showed the bug now passes on a real node.
A first sample with a large page of distinct sensors was not refused by the old code, so it did not show this bug.

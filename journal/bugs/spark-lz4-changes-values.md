# Spark's LZ4 was stored with other numbers

**Found by** an independent test with real files and public reports.

**How it showed.** `import` exited with 0, and stored 47.5 as 47.505371.

**Cause.** Hardwood 1.1.0, its newest release, copies a chunk of Hadoop's frames as it is if its compressed length equals its plain one. The format has no such rule.

**Fix.** `HadoopLz4` walks the frames, and has lz4-java decompress every chunk. Hardwood has no setting for a codec, so one private field of the file's context is replaced,
and only for a file with that codec. A release of Hardwood that moves the field fails the test. Delete the class once Hardwood passes the test without it.

**Not chosen.** Refusing the codec would break a promise. Rewriting the pages before Hardwood sees them needs a second reader of page headers, and moves every offset.
A class that shadows Hardwood's would rest on the order of the class path. None of these was built.

**Cost.** Reflection on a library's internals. lz4-java was shipped already.

**Test.** `ParquetTest.sparksLz4GivesTheNumbersThatItHolds`, on files that Spark 4.1.2 wrote. It failed without the fix. The case that first showed the bug now passes on a real node.

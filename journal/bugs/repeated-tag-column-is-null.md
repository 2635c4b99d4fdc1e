# A tag in a bare repeated Parquet column was null

**Found by** an independent test of imports, by reading.

**How it showed.** Such a column was neither read nor refused, so its tag would be stored as null.

**Cause.** `ParquetInput.groups` knew a list only by a path of several parts. The older form of a list has one.

**Fix.** Any repeated column counts as a list, so `import` refuses it for a tag.

**Test.** `ParquetTest.aRepeatedColumnIsAList`.

# A table that was partitioned by a tag lost it

**Found by** an independent test with real files and public reports.

**How it showed.** `import lake/class=truck/part-0.parquet` exited with 0, and every class was null for good.

**Cause.** The column stands only in the folders' names, and a missing tag is null.

**Fix.** Before anything is stored, `FolderTags` refuses a file of any form if a folder above it gives a declared tag a value, and none of its rows has that tag. `--drop-tags` loads it.

**Not chosen.** Reading folders as columns would be a new feature. A misspelt tag in `columns=` is still passed over: nothing tells it from the name of an unused column.

**Cost.** A file below such a folder is read twice, up to its first batch with the tag.

**Test.** `PartedTableTest.aTagThatOnlyAFolderHasIsRefusedBeforeAnyRowIsSent`. It failed without the fix. The case that first showed the bug now passes on a real node.

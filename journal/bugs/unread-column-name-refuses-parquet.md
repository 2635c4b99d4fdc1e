# An unread column's name refused a Parquet file

**Found by** an independent test with real files and public reports.

**How it showed.** A column of text with an empty or repeated name ended `import`.

**Cause.** Columns were asked for by name.

**Fix.** Each is asked for by its place, and has a `ColumnCursor` of its own. So such a column is still searched for hemispheres.

**Cost.** None seen: a dry run of 3 million rows took 3.5 s before and 3.4 s after, in single runs on three cores.

**Test.** `ParquetTest`, with the files `odd` and `south-unnamed`. It failed without the fix. The case that first showed the bug now passes on a real node.

# Spark's empty part failed an import

**Found by** an independent test with real files and public reports.

**How it showed.** `import` stored every reading, and exited with 1.

**Cause.** Each file had to have a row, since an empty text may be what a failed command left.

**Fix.** A footer proves a Parquet file whole, so empty ones fail an import only if all its files are such. A folder that is given as a file is now called a folder.

**Cost.** None.

**Test.** `PartedTableTest.somePartsMayBeEmptyButNotAll`. It failed without the fix. The case that first showed the bug now passes on a real node.

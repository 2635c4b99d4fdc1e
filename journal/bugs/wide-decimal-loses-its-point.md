# A Parquet decimal that was declared too wide lost its point

**Found by** an independent test of imports.

**How it showed.** 47.50 in a DECIMAL(10,2) of 32 bits was stored as 4750.

**Cause.** Hardwood drops a type that does not fit its column's physical type, and the column was then read as plain integers or text.

**Fix.** `ColumnText` takes the type from the footer. A decimal keeps its scale, and integers, text and `INT96` times are read as before. Any other misfit in a needed column is refused.

**Cost.** None for a file that follows Parquet's rules.

**Tests.** `ParquetTest.aDecimalThatIsDeclaredTooWideKeepsItsPoint` and `aTypeThatDoesNotFitItsColumnIsRefused`.

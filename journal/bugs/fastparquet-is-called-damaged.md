# Sound files of fastparquet were called damaged

**Found by** an independent test of imports.

**How it showed.** Every file with fastparquet's default pages was refused, with "leftover bytes: 8".

**Cause.** fastparquet puts eight zeros after a page's values, and one after booleans that fill their last byte. Hardwood 1.1.0, the newest release, refuses any byte there and has no setting for it.

**Fix.** If the footer names that writer, `UnpaddedCopy` writes the needed columns to a temporary file without those zeros, and that is read. Other bytes there, and other writers' zeros, still count as damage.
25 random tables, with six codecs, both versions of pages, nulls and categories, then gave exactly their readings.

**Still open** (`fastparquet-is-still-called-damaged`), as in 0.5.0, and no fix was tried. A file that fastparquet appended to keeps its first writer's name, so its zeros stay.
An empty table gives its list of row groups the element type 0, which Hardwood refuses. Nothing is stored wrongly.

**Cost.** The temporary folder needs room for those columns, uncompressed. The class uses Hardwood's internal types, so it should go once Hardwood takes such pages.

**Test.** `ParquetTest.theZerosAfterFastparquetsValuesAreNoDamage`.

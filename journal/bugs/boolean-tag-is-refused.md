# Booleans did not load into a tag

**Found by** an independent test with real files and public reports.

**How it showed.** `"ignition": true` got 400 though the tag listed `true`, and the message did not name the tag.

**Cause.** JSON, line protocol and Parquet took only text and numbers for a tag.

**Fix.** Each spells a tag's boolean as `true` or `false`. Messages name the tag.

**Cost.** None.

**Test.** `TagInputTest.booleansLoadIntoATagThatListsThem`, with `ParquetTest.booleansLoadIntoATag`. It failed without the fix. The case that first showed the bug now passes on a real node.

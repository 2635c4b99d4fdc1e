# A program's own CSV was called a broken export

**Found by** an independent test of the fixes of input.

**How it showed.** A file with no last line end, whose last tag was empty, was refused.

**Cause.** `WholeInput` took a last comma for a break, though a row with tags may end so.

**Fix.** That rule is only for CSV with no tags. An export with tags is still held to its seal, and a long pipe that is spelt as one to its last line end, as it is with no tags.

**Cost.** A file with no seal that broke off just before a last tag loads, as one does that broke off between rows.

**Test.** `TaggedExportTest.anOrdinaryFileMayEndInAnEmptyTag`, seen to fail without the fix. The case that first showed the bug now passes. `aKilledExportIsRefusedThoughItsRowsWereChanged` demanded the refusal of just such a file, and now reads it from a pipe.

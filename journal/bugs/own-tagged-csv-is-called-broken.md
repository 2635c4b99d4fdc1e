# A program's own CSV was called a broken export

**Found by** an independent test of the fixes of input.

**How it showed.** A file with no last line end, whose last tag was empty, was refused.

**Cause.** `WholeInput` took a last comma for a break, though a row with tags may end so.

**Tried, and undone.** The rule was lifted for CSV with tags. But a killed export always ends at a comma, so one whose seal cannot be read would then now and then load as whole, with status 0.
`TaggedExportTest.aKilledExportIsRefusedThoughItsRowsWereChanged` shows that the two have the same bytes. The refusal names its cause and the step, which is to end the last line, so it stays, and the changelog has that step.

# A NaN in Parquet was no missing value

**Found by** an independent test of other programs' formats.

**How it showed.** A NaN charge made its row bad, and cost the speed beside it. The table's CSV loaded.

**Cause.** Marks of null were heeded only in CSV.

**Fix.** Under `missing=`, a number that is NaN is missing in any format. Text stays text.

**Cost.** Nothing.

**Test.** `FieldSourcesTest.aTablesNanIsMissingAsInItsCsv`, which fails on 0.6.0.

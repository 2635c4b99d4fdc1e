# Debezium's numeric was refused, and its inner field misread

**Found by** an independent test of other programs' formats and services.

**How it showed.** `--value speed` was refused as an object. With `speed.value`, 5.3 was stored as 5 and 4.9 as 1, since their bytes spell digits.

**Cause.** `VariableScaleDecimal` was taken for any record, and bytes are read as text. So was a decimal whose precision was missing.

**Fix.** Both are read as one decimal, and the record has no fields to name.

**Cost.** None.

**Test.** `TypedFieldsTest.debeziumsNumericIsOneDecimal` and `aDecimalWithNoPrecisionIsNoText` fail without the fix.

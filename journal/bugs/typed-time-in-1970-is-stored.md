# A typed timestamp in the wrong unit was stored in 1970

**Found by** two independent tests, of the connectors and of other programs' formats.

**How it showed.** Seconds in `timestamp-millis`, milliseconds in `timestamp-micros` and a 0 for no fix were all stored in January 1970.

**Cause.** The number was spelt as text, and only numbers were checked. Parquet had a check of its own.

**Fix.** That check has moved into `TimeReader`, for all typed input. See [the decision](../typed-fields.md).

**Cost.** A time in 1970 that is meant needs `--early-times allow`, also in a field of text.

**Test.** `TypedFieldsTest.aTimestampIn1970IsInAWrongUnit` fails without the fix.

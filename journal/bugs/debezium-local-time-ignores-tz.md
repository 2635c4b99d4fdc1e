# Debezium's local times ignored --tz

**Found by** an independent test of other programs' formats and services.

**How it showed.** 09:00 on a clock in Berlin was stored as 09:00Z, though `--tz Europe/Berlin` was given.

**Cause.** Debezium names its types in `connect.name`, and only `logicalType` was heeded.

**Fix.** In a field that holds the time, Debezium's timestamps, dates and times of day are read as Avro's local ones.

**Cost.** A database whose clock is UTC now needs `--tz UTC`. Without it the ingest says so, and commits nothing. Debezium's JSON has no types, and its numbers still count from 1970 in UTC.

**Test.** `TypedFieldsTest.debeziumsTimestampsAreLocal` fails without the fix.

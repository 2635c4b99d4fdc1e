# A renamed value was committed unstored, with no dead letter

**Found by** an independent test of other programs' formats and services.

**How it showed.** A later schema renamed `speed`, with an alias. 900 of 1,000 speeds were counted as missing, and all records were committed.

**Cause.** Aliases were ignored, and under `skip` a schema that lacked the field passed for a record that lacked the value.

**Fix.** A field goes by its aliases too. A record whose schema lacks a value gives the other datasets their readings, and is kept as a dead letter. See [the decision](../what-holds-an-offset.md).

**Cost.** An older schema that rightly lacks a value needs `--may-lack`, or fills the dead letters.

**Test.** `TypedFieldsTest.aFieldGoesByItsAliasToo` and `KafkaSoundRecordsIT.aRecordWhoseSchemaLacksOneValueGivesTheOthersAndIsKept` fail without the fix.

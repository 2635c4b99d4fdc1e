# A path past an array's end was stored as zeros

**Found by** an independent test of the ingest's fixes. 0.6.0 has it too.

**How it showed.** With three signals, `--value signals.3 --missing zero` stored 300 zeros from Avro or Protobuf, with status 0.

**Cause.** A schema vouched for any path that it allowed, except through a map. It has an array's length no more than a map's keys.

**Fix.** A path with a number needs a value, as it does in JSON.

**Test.** `TypedFieldsTest.aSchemaDoesNotVouchForAnElementOfAnArray`.

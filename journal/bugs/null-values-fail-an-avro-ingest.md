# Nulls were taken for a rename

**Found by** an independent test of the ingest's fixes. It was never released.

**How it showed.** The last 150 of 650 records of Avro had a null value. Under `skip` the ingest exited with 1, and committed none of that batch.

**Cause.** Every record with no value counted towards a lull. So did JSON's nulls and CSV's empty cells.

**Fix.** A record does not count if a value's key, column or schema's field is there to be empty. `Parsed` now says which keys the rows with no value had.

**Test.** `KafkaMissingValuesIT.nullsAreNoSignOfARename`.

# Under `--may-lack`, stopped cars lost their zeros

**Found by** an independent test of the fixes to the Kafka ingest. They had caused it, and no release had it.

**How it showed.** An Avro union had a branch for stopped cars, with no speed. Under `--missing zero` they became dead letters, and with `--may-lack` they were committed with no reading at all.

**Cause.** A value that its schema lacks was never 0, even if the user had said that it may lack.

**Fix.** With `--may-lack` the value is simply missing, as in 0.6.0.

**Cost.** With both options, a field that is renamed gives zeros.

**Test.** `KafkaSoundRecordsIT.aRecordWhoseSchemaLacksOneValueGivesTheOthersAndIsKept`.

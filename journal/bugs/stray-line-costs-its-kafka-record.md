# One line of another measurement cost its record all good rows

**Found by** an independent test of the clients and connectors.

**How it showed.** Every fourth record of 50 lines had one of `wind`. All were committed, and 1,500 of 2,000 readings stored.

**Cause.** Records were parsed as if any measurement were declared, and the node then refused a record as a whole.

**Fix.** They are parsed with the declared measurements. If a dataset declares none and the node refuses a record, the batch is read again with what the dataset takes by then. If there is still no dataset, the ingest stops, since nothing says which line is the stray one.

**Cost.** Such a batch is written twice.

**Test.** `KafkaSoundRecordsIT.aLineOfAnotherMeasurementIsTheOnlyBadRowOfItsRecord` fails without the fix.

# A refusal of the token could send a good row to the dead letters

**Found by** reading the ingest, and then shown against a stub of a node.

**How it showed.** A row got 403 for the token's rights, the next request was allowed, and the row was set aside as bad.

**Cause.** The ingest took an empty write that was allowed for proof that the row lay outside the token's area. While tokens are being changed, the two may reach nodes that differ.

**Fix.** Only the refusal that names the area makes a row bad. Any other 403 ends the run, with nothing more committed.

**Cost.** The ingest depends on the words of that refusal, which `KafkaTokenIT` holds.

**Test.** `RecordWriterTest`.

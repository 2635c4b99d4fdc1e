# A running ingest made its deleted dataset again, without tags

**Found by** an independent test of the Kafka ingest.

**How it showed.** A second of the feed was stored with no tags, and committed.

**Cause.** It took a missing dataset for one with no tags, though it had seen them.

**Fix.** `Target` follows one dataset by its id, and a deletion ends the run. Each write names its dataset and declaration, so a
batch that a deletion overtakes is refused, and one that a declaration overtakes is parsed again.

**Cost.** An ingest no longer goes on through a deletion, even of a dataset with no tags.

**Tests.** `KafkaDatasetsIT.aRunningIngestStopsWhenItsDatasetIsDeleted`, `aBatchThatADeletionOvertakesIsNotCommitted` and
`aBatchThatADeclarationOvertakesIsReadAgain`, seen to fail without the fix.

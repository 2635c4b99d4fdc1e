# A dataset that was made again inherited the offsets

**Found by** an independent test of the Kafka ingest.

**How it showed.** After a deletion the same command stored 100 of 1,100 readings, and exited with 0.

**Cause.** A commit's mark named the dataset, but not its id.

**Fix.** `GET tags` gives the id in a header, since a token that only writes may not list datasets. Each mark has it, and a group
with another id is refused, also while no such dataset exists. Starting afresh by itself was rejected: a supervisor's restart
would make the dataset again before its tags are declared. Older marks get the id when their partition is assigned. The id stands
before the owner, where 0.5.0 passes over it. The notes keep their key, since nothing goes on from them.

**Cost.** The batch that makes a dataset is sent twice, the second time for its id. Offsets that 0.5.1 has never seen beside their
dataset name no id, and are trusted.

**Tests.** `KafkaDatasetsIT.aDatasetThatIsMadeAgainInheritsNoOffsets` and `olderOffsetsGetTheirDatasetsIdThoughNoRecordComes`,
seen to fail without the fix.

# A group of 0.5.0 filled a remade dataset in part

**Found by** an independent test of the fixes of input.

**How it showed.** 0.5.0's ingest loaded 1,000 records, and the dataset was deleted. This release's ingest stored only the next 100, with status 0.

**Cause.** The offsets of 0.5.0 do not name the dataset's id.

**Fix.** Such offsets are refused if they have got past a record, and the dataset is missing, or has neither a retention nor a reading. New offsets say `no id` while there is no dataset, and are not refused.

**Cost.** An older group whose records were all bad needs another `--group` too.

**A second fix.** A remade dataset with other readings or a retention looked like the old one. `EarlierRecords` now reads the 20 records before each such offset, and refuses if the dataset has nothing at the place of any reading that it should still keep.
It asks only for places, since other options or another clock may have given the times and values. The list of datasets now says what an earlier, shorter retention has dropped.
That costs up to 100 small queries, once. A group whose last readings were all lost, or lay outside its token's area, needs another `--group` too.
`norIfTheNewOneHasOtherReadings` was seen to fail without it, and `anOlderGroupGoesOnIfItsReadingsAreThereOrHaveExpired` guards sound groups.

**Open until 0.6.0,** which [refuses such offsets](../offsets-name-their-dataset.md). Nothing shows the difference if the token may not read, Kafka has deleted those records, [no partition ends in a reading](older-latest-group-is-refused.md), or the new dataset has readings at their places. Refusing then would stop sound groups. `norIfKafkaHasDeletedTheirRecords` is expected to fail.

**Test.** `KafkaDatasetsIT.olderOffsetsDoNotOutliveTheirDataset`, seen to fail without the fix.

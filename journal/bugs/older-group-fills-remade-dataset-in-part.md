# A group of 0.5.0 fills a remade dataset in part (open)

**Found by** an independent test of the fixes of input.

**How it showed.** 0.5.0's ingest loaded 1,000 records, and the dataset was deleted. This release's ingest stored only the next 100, with status 0.

**Cause.** The offsets of 0.5.0 do not name the dataset's id.

**No fix was built.** One could refuse offsets that have passed a record while the dataset is missing. That would also refuse a group whose records were all bad or empty, and `KafkaOffsetsIT.aGroupOfTheLastReleaseGoesOnWhereItWas` has an older group go on in that state. Once the dataset is declared again, nothing shows the deletion.

**Test.** `KafkaDatasetsIT.olderOffsetsDoNotOutliveTheirDataset`, which is expected to fail.

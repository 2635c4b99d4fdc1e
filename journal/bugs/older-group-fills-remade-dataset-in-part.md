# A group of 0.5.0 filled a remade dataset in part

**Found by** an independent test of the fixes of input.

**How it showed.** 0.5.0's ingest loaded 1,000 records, and the dataset was deleted. This release's ingest stored only the next 100, with status 0.

**Cause.** The offsets of 0.5.0 do not name the dataset's id.

**Fix.** Such offsets are refused if they have got past a record, and the dataset is missing, or has neither a retention nor a reading. New offsets say `no id` while there is no dataset, and are not refused.

**Cost.** An older group whose records were all bad needs another `--group` too.

**Still open.** A remade dataset that has other readings or a retention, or that the token may not read, looks like the old one. A fix is left to try: read the last record before each offset, and ask the dataset for its reading.
It needs the right to read, and the options that the record was stored with. `norIfTheNewOneHasOtherReadings` is expected to fail.

**Test.** `KafkaDatasetsIT.olderOffsetsDoNotOutliveTheirDataset`, seen to fail without the fix.

# One unchanged producer let all the others' records be committed unread

**Found by** an independent test of the ingest's fixes. 0.6.0 has it too.

**How it showed.** All but one record in 1,000 became wrapped in another object. Of 20,600 committed records 120 were stored, and none was a dead letter.

**Cause.** Under `skip` a row with no value is passed over unread, and each plain record ended the lull.

**Fix.** A record that has none of the keys that are read is a dead letter. It does not count as bad, since it may be another kind of event. Keeping every record that lacks a position would catch more, but would fill the file with the ordinary events of a mixed topic.

**Cost.** A topic with such records on purpose needs `--may-lack` with every dataset.

**A second fix.** A wrapper that had one of the keys itself, such as `timestamp`, still got past. Now a record with no value needs its sensor, time and position, [whatever that adds to the file](../what-holds-an-offset.md#records-with-no-value).

**Test.** `KafkaMissingValuesIT.aRecordWithNoneOfTheKeysIsKept` and `wrappedRecordsAreStoredOrKept`, and `RecordReaderTest.aReportWithNoValueHasItsOtherKeys`.

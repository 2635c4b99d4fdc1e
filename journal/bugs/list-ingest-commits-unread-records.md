# An ingest committed a feed that it could no longer read

**Found by** a second independent test of the connectors.

**How it showed.** After 100 good records the producer wrapped its JSON. An ingest into a list committed all 20,100, stored 100 and kept no dead letter.

**Cause.** A row with no value is passed over unread, and after one good record no number of those mattered.

**Fix.** At first, commits waited during an unusual lull, which failed sound feeds. Now each such record is a dead letter. See [the decision](../what-holds-an-offset.md#records-with-no-value).

**Cost.** A topic with other events on purpose needs `--may-lack` with every dataset.

**Test.** `KafkaSoundRecordsIT.aFeedThatBeginsToHideItsValuesIsKeptWhole` fails without the fix.

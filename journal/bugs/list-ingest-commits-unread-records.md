# An ingest committed a feed that it could no longer read

**Found by** a second independent test of the connectors.

**How it showed.** After 100 good records the producer wrapped its JSON. An ingest into a list committed all 20,100, stored 100 and kept no dead letter.

**Cause.** A row with no value is passed over unread, and after one good record no number of those mattered.

**Fix.** Commits wait while the latest run of records with no value is over ten times as long as any before it. See [the decision](../what-holds-an-offset.md).

**Cost.** A feed's first long lull holds its commits until the next value, and ends a run with `--exit-at-end` with 1, unless `--may-lack` names every dataset.

**Test.** `KafkaSoundRecordsIT.aFeedThatBeginsToHideItsValuesIsNotCommitted` fails without the fix.

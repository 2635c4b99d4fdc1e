# JSON that leaves its value out for a while fails an ingest

**Found by** an independent test of the fixes to the Kafka ingest. They caused it.

**How it showed.** 500 records had a charge, and the last 150, of parked cars, had none. With `--missing skip --exit-at-end` the ingest exited with 1 and committed nothing. 0.6.0 commits all.

**Cause.** Such a lull looks just like a value that has been renamed, which 0.6.0 commits unstored. A key that is there and null tells them apart, and an absent one does not.

**Fix.** A lull after a value is no longer counted. A run that lies wholly within one still waits, as in 0.6.0. See [the decision](../what-holds-an-offset.md#records-with-no-value).

**Cost.** A value that is renamed amid a run is committed unstored again, as in 0.6.0. [Nothing tells the two apart](../what-holds-an-offset.md#what-cannot-be-told-apart).

**Test.** `KafkaMissingValuesIT.aLullOfAbsentValuesIsCommitted`.

# A row that only the node refused stopped the ingest for good

**Found by** independent tests of the Kafka ingest, and reading it.

**How it showed.** A time that passed the ingest's clock and not the node's, or a place outside the token's area, ended every run
at the same record. The other way round, a wrong `--time-unit` that put all readings past the retention committed the whole topic
with status 0.

**Cause.** Records were judged before they were sent, and any refusal was taken to be about the whole run.

**Fix.** `RecordWriter` sends with `on_error=skip`, and maps the node's bad lines back to records, which are judged only then. A
403 is narrowed down by halves, and blames a row only if an empty write is allowed. While every reading has expired nothing is
committed, as for bad records. Expired records are not dead letters, since an honest backlog may start with millions.

**Cost.** A row outside the area takes up to 30 requests to find. A run that is caught up, with nothing but expired readings,
exits with 1 unless it has `--keep-going`.

**Tests.** `KafkaRecordsIT.aRecordThatOnlyTheNodeRefusesIsKeptAndStopsNothing`, `aUnitOfTimeThatExpiresEveryReadingCommitsNothing`
and `KafkaTokenIT.aRecordOutsideTheTokensAreaIsBadButAWrongTokenEndsTheRun`.

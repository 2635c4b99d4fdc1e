# A broken line cost a record its good rows

**Found by** independent tests of the Kafka ingest.

**How it showed.** A record of NDJSON whose first line was cut lost the 50 good lines below it. Line protocol with no tag was
taken for CSV, and CSV whose sensor is a GUID in braces for JSON, in spite of `--columns`.

**Cause.** The form was guessed once from the first bytes, and any fatal fault dropped all rows.

**Fix.** A bad record is also read in its other possible form, and the reading with more rows wins. The rows above a fatal fault
are stored, unless the fault is about all of them, as a foreign `crs` is. With `columns=`, a brace before a letter or digit is
CSV, for `import` too.

**Cost.** A bad record is parsed up to four times.

**Tests.** `KafkaRecordsIT.aBrokenLineCostsNoGoodRowThatCanBeToldApart`, `lineProtocolNeedsNoTag` and `InputFormatTest`.

**Follow-up.** An independent test of this fix found that a first line which had lost its start still cost the lines below, since NDJSON was never tried. Now it is, for every
bad record but GeoJSON, whose `crs` may be about all rows. That makes up to six parses. `KafkaRecordsIT.aFirstLineThatHasLostItsStartCostsNoOther` shows it.

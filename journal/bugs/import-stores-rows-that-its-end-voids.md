# `import` stored rows that the end of its file showed to be wrong

**Found by** an independent test of imports (`late-crs-is-refused-too-late`, `damaged-gzip-stores-wrong-readings`).

**How it showed.** GeoPandas names a collection's `crs` after its features. Of 25,000 points in the Tokyo datum, 20,000 were stored 460 m off before the file was refused.
One flipped bit in 54 made a gzipped export store changed digits before its checksum failed. Both times the message said that running it again is safe.

**Cause.** Batches were sent as they were read. A Kafka record had the same fault if a syntax error stood between its features and its `crs`. An HTTP write is atomic, and Parquet checks each page before its rows.

**Fix.** A gzipped file is decompressed, and a GeoJSON file parsed, once before any of its rows is sent.
A broken Kafka record with a `crs` after the start of its features stores nothing, and goes whole to the dead letters.

**Undone.** A pipe's rows first waited for its end, which [stalled live feeds](live-pipe-stores-nothing.md).

**Still open.** A pipe's rows go on unproven, since it may be a feed with no end. The message then says that they may be wrong (`long-pipe-stores-wrong-readings`).
A copy of the pipe on disk was not built: it would fail for an endless pipe or a small `/tmp`, which work in 0.5.0. A Kafka record that was cut before its `crs` cannot be told from one that had none.

**Cost.** Such files are read twice. A cut gzip, or a GeoJSON file with a row that stops the import, now stores none of its rows. Nor does a broken Kafka record whose late `crs` is WGS 84, where 0.5.0 stored the rows above the fault.

**Tests.** `VoidingEndTest`, `RecordReaderTest`.

# A few small writes stopped the cluster

**Found by** an independent test of the limits.

**How it showed.** Four gzipped bodies of 4 KB for each node had a shared `time` of a million blanks and a million rows `{}`. Forty seconds after their sender had gone, others' writes and queries still went unanswered.

**Cause.** Each row parsed the outer object's values anew. Nothing ended a parse, and a gzip body's last member chose the pool.

**Fix.** An outer object's keys are converted once, and a row with no value never looks at them. `ParseLimit` ends a parse with its request, and begins it again elsewhere if it outgrows its estimate. A query's gzipped regions are parsed where their true size belongs. See [the design](../bounded-parsing.md).

**Cost.** A gzip body of several members and over 128 KiB is inflated twice. A joined time's or sensor's part may have 128 characters.

**Test.** `BoundedWorkTest`, which fails on 0.6.0, and `BodyParserTest`. The script's nodes now use 0.1 cores at that time.

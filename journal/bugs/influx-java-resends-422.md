# One expired reading stalled InfluxDB 1's Java client

**Found by** an independent test of the clients, with `influxdb-java` 2.25 and its default batching.

**How it showed.** After a 422 for one expired reading the client sent that batch again and again, and queued all later ones behind it. When
its buffer overran it threw current readings away: 71,120 of 75,586 were stored. A 400 for a bad line, a 401 and a 403 did the same.

**Cause.** That client heeds no status. It reads `error` as a string, and retries unless the string holds one of InfluxDB's phrases.
Gridfold's `error` was an object.

**Fix.** On `/write`, `error` is text. A refusal that a retry cannot mend starts with `unable to parse`, `authorization failed` or `database
not found`, or has the phrase for expired points. 408, 409, 429 and 5xx have none, and so are retried. Making `error` a string was not
enough by itself: a bad line would still have stalled the feed. Both paths now also ignore the same parameters, as the manual says: `/write`
refused `org`, and `/api/v2/write` refused `rp`.

**Cost.** A program that read `error.code` on `/write` must read `code` at the top, where it already was. A client that is set to
MessagePack replies still cannot read a refusal.

**Test.** `InfluxTest.theBatchingClientOfVersion1GoesOnAfterALastingRefusal`, `theClientOfVersion1RetriesOnlyWhatMayPass` and
`bothPathsIgnoreTheSameParameters`.

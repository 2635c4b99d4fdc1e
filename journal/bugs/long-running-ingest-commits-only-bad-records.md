# A long run committed any number of bad records

**Found by** an independent test of the Kafka ingest.

**How it showed.** After 20,000 good records it committed 100,000 bad ones, and ran on.

**Cause.** The share of bad records was counted from the process's start.

**Fix.** It also counts the latest records, as far back as nine in ten are bad. From 100 it commits nothing, and at 10,000 or its
end it exits with 1. It does not exit when it has merely caught up, or each burst of junk would end a sound feed. Expired readings
keep their stated rule, since a late partition may have any number.

**Cost.** A run that ends on 100 bad records exits with 1, and needs `--keep-going`.

**Tests.** `BadRecordRatioTest.aLongRunThatTurnsBadStops`, seen to fail without the fix.

# A second test of 0.6.0

Three independent tests ran for under an hour each on a busy machine, with the list of known bugs. They found twelve more, of which each has an entry in [bugs](bugs). None of the three planted a falsehood to try its own checker.

## The core

Four records had 82 million acknowledged rows, under kills, pauses, cuts, power losses, full and damaged disks and wrong clocks. All had tags, deletions, retentions and erasures, two had TLS, and three had backups. One had default thresholds, at about 200,000 rows a second. None lasted over six minutes.
78,875 answers equalled a scan, 216 could only be bounded, and about 31,600 were not judged. 19 restored datasets matched the record. There was no loss, wrong answer or unasked exit. The one find was [a feed in whole seconds](bugs/whole-seconds-pile-up-slabs.md).

- **Equal counts with different digests** were staged on real nodes, twice. An hour that is regrouped twice, and differently on one replica the first time, gives that, while all replicas export the same readings. The earlier explanation, rows not yet in files, is ruled out by the code. The first record is gone, so this is a sufficient cause and no proof.
- **A use after free** did not show: neither with `hot-bytes=64m`, which overwrites freed blocks, nor on a build that overwrites them in pools of 430 MB. Larger pools were not tried.
- **Leads.** Three hours were refused for having more rows than a peer's, with exact answers. With TLS, a node whose clock is before its certificate's start counts as down.

## Clients and connectors

10,148 answers of every kind equalled a scan, also at the poles, the antimeridian and changes of the clocks. So did 21,822 events of watches under faults. Kafka stored 277,489 readings once each through transactions, rebalances and kills, and 298 Parquet files of three writers loaded exactly. There were six finds. TLS and several brokers were not tried.

Leads, by reading:

- On InfluxDB's paths, a bad line with a string of several lines can cost its whole batch.
- A tag with a dot in its name is read from a Parquet struct, but probably not from the same nested JSON.
- `LargeReads` raises a token's mean cost for requests that fail, and only a success lowers it.
- 10,000 bad records in a row in one partition of many may end the ingest.

## The operator's tools

Four random runs mixed backups, `recover`, drains, emptied disks, erasures, retentions, full disks, accepted losses and upgrades from 0.5.1. All 253 comparisons matched a model. Under 24 kills and pauses, all 307,050 acknowledged readings were restored. There were five finds, and history that expires before its backup. TLS, S3 and `--salvage` were not run.

Leads, by reading:

- With no retention, each `--full` adds a whole copy for good.
- `--salvage` notes its series as loaded in full, and drops in silence an object that is gone.
- A `--rewrite` while an erasure is pending exits with 0, but the next increment may repeat erased rows.
- `--may-stop` ignores zones.
- A repository whose store is full cannot be shrunk, since cleaning up follows only a finished backup.
- `recover` with a condemned ledger saves no erasures. `--keep 12m` is taken for minutes.

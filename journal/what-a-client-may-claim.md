# What a client or a command may claim

## The problem

Tried with users' mistakes, 0.3.1's tools reported success for rows that were stored nowhere. An import given the URLs
of two clusters put half in each. A Kafka ingest with a wrong option committed 1,000 records and stored none. An export
that broke in a pipe was imported as whole, with a number cut short. These choices were made by argument and then
tested; no alternative was measured.

## Learning the cluster's id

| option | why not, or why |
| --- | --- |
| take it from the first reply | the first writes are concurrent and hedged, so they split before any reply comes |
| ask one node first | the data stays together, but in whichever cluster was first in the list. `delete` could hit the wrong one |
| **ask all nodes, and wait a second for the slow ones** | a mixed list is refused before it has any effect. A paused node costs the first call one second |

The probe is `/readyz`, not `/healthz`. A node of 0.3.1 and a node that has not joined yet both send no id, and only
readiness tells them apart: a write may go to the first, and must wait for the second.

## Which readings expired

A reply only counts them. One horizon decides a request, so they are its oldest good rows, and the batching writer names
them with no change to the API.

## A broken pipe

A pipe cannot say that its writer failed. A trailer on whole exports would be sure, but every reader of today's CSV
would take it for a row. Writing only whole rows stops cut numbers, yet a killed export then looks whole. So `export`
does the opposite: each write ends at a comma and has at most 4,096 bytes, which a pipe takes whole or not at all.
Whenever it dies, its output stops inside a row that cannot be read as a reading.

Refusing all piped input without a last line end was the first guess, and would refuse what `printf` and many editors
write. It now applies only to 1,000 bytes or more that start exactly as an export does.

## Kafka

- **Stopping on bad records.** Stopping at the first lets one record block a topic for good. A share of each poll
  depends on how the broker happens to batch. So the share is the whole run's, and while it is nine in ten the run goes
  on without committing, which costs nothing and lets good records outvote a burst.
- **A file, not a topic, for bad records.** A topic needs a producer's settings and rights, so it cannot be the default.
- **The upgrade.** Copying the old group's offsets would save a second reading, but they may be another cluster's, which
  was the fault. The new group starts at the oldest record. Only an ingest that is set to start later takes the old
  offsets, since it would otherwise skip what came in between.
- **The end.** With `group.protocol=consumer` a new member gets no partitions, or only some, until a killed member's
  session ends. Waiting for a first assignment would not do, so the end is judged over all partitions.

## Replacing files

Refusing every existing file would break nightly jobs. A file of the same kind is replaced, with a notice. The exception
is a backup with datasets that the cluster lacks: after a loss, the job would write an empty cluster over the only copy.

# Checking that it stays one cluster

A reader who wrote none of the server listed the promises after founding, names, hand-overs, drains and retention had
changed, gave `chaos` the faults that it lacked, and ran them. No run on 0.4.0 lost a reading or gave a wrong or stale
answer. Two replaced checks were weaker than the old ones, and were tightened. Every run is listed. One failed on an export's first line,
which was then mended in the server. A second reader repeated the runs at d2997fd, where they passed. **One at 753ca1a broke two
promises of service after a power loss**, though no answer was wrong. A third reader repeated it twice. The cluster then healed, but
`queries-go-on` still broke on three machines of 4 cores, and a restarted pair took over 30 seconds. A fourth ran both seeds [at 70b9d7b3](#both-seeds-at-70b9d7b3).
Seed 332 passed. **Seed 331 broke `queries-go-on` with four time-outs while its client was short of cores, so that seed has still never passed.**

## The promises, and what covers each

[Guarantees](../docs/guarantees.md) names the check of each of its own promises. These are the design's and the API's.

| promise | `chaos` | elsewhere |
| --- | --- | --- |
| P1: on two replicas, and survives a machine | `saved-data-is-never-lost` | the simulation's `P1_` invariants count the copies; `SyncsIT` |
| P2: a later query includes it | `acknowledged-writes-are-seen`, `cuts-never-go-back` | `P2_READS_SEE_WRITES`, `FreshnessAudit` |
| P3: exact at one cut, whole or not at all | `answers-are-exact`, `once-seen-always-seen` | `P3_EXACT`, `ATOMIC_REQUESTS` |
| P4: a cut-off node refuses | `cut-off-nodes-refuse` | `P4_CUT_OFF_REFUSES` |
| founding is explicit | `one-cluster-answers`, under `unmounted` and `lose-founders` | `FoundingTest`, `IdentityIT` |
| one process has a name; a copy dials only what it is given | `one-process-has-a-name`, under `clone` and `copy` | `NamesakeTest`, `CopiedFolderTest` |
| a process that has lost its name stops; a restart waits a second at most | none | `NamesakeTest`, `IdentityIT` |
| replies name the cluster | `one-cluster-answers`, for answers | `ClusterHeaderTest` |
| another cluster's id gets 400; clients send it | none: a client that sent it would hide a second cluster's answers | `ClusterHeaderTest`, `GridfoldTest`, `SafeCommandsIT` |
| `expired`, a falling horizon, dropped stays dropped | `expired-rows-are-counted`, `retention-happens-at-a-cut`, `dropped-rows-stay-dropped` | `HorizonAudit`, `RetentionTest` |
| a horizon rises at most twice as fast as time | none | `HorizonAudit`, `RetentionTest` |
| a write counts from `cut`, or `earliest_cut` | `answers-are-exact` | `COUNTS_FROM_ITS_CUT` |
| a healthy cluster needs no `earliest_cut` | counted, not judged | `EarliestCutTest` |
| one fault amid a drain or hand-over stops nothing | `queries-go-on`, `writes-go-on`, `the-cluster-heals` | `StepDrillTest`, `DrainTest` |
| a running node repairs its files | `the-cluster-heals`, under `spoil-running` and `wipe-running` | `HarmedFilesTest` |
| unread bodies; a CSV that is really several; a `#` header | none | `ConnectionTest`, `CsvMistakesTest` |
| swapped corners, numbers as times, zones, a trailing window | none | `QueryTest`, `TimeReaderTest` |
| `restore --merge`, `export -o`; the `export` right | none | `SafeCommandsIT`, `ExportFormatTest`; `RightsTest` |

Behind `--url`, `nodes-stay-up` shows only that the cluster ended whole. No check with real processes sets a clock
wrong or fails an fsync.

## Do the new faults catch anything?

`spoil-running` waits for a status that shows every copy healthy, which is just what a node that overlooks a loss shows.
So `wipe-running` also demands that the node counts the damage.

| against | result |
| --- | --- |
| 0.3.1, `unmounted` | `one-cluster-answers` broke 1,833 times, and most other checks too |
| 0.3.1, `clone` | `one-process-has-a-name` broke 483 times, and the original failed `queries-go-on` |
| 0.3.1, `wipe-running` | `the-cluster-heals` broke. That shows little, since 0.3.1 has no such counter |
| two lone clusters behind `--url` | `one-cluster-answers` broke, and named both ids |

## On separate machines, at 66ba75b

Two clusters took 400,000 readings and 2,000 queries a second for 480 s, each from a client machine of 8 cores. One
dataset's retention changed every few seconds throughout. There was no TLS and no backup. A node owed service except from
its own fault until its `/readyz` gave 200; a draining node owed it too. All checks that were tried were kept.
[Single runs](single-runs.md#chaos-on-separate-machines) has the totals.

**Seed 440017: three founders on one machine, and three other machines, with `give-up=20s`.**

| second | what | seen |
| --- | --- | --- |
| 3-8 | the load begins | **62 writes got 503** |
| 48 | the founders' machine, with the leader, is destroyed | no other node failed a query or write. Three copies again 27 s later; forgotten by second 255 |
| 323 | a new machine runs the same commands | all three waited, unready, and said why. They answered nothing |
| 360 | they get a seed, and `bootstrap` is sent again and again | all 13 replies were 400. Ready in 11 s, in the old cluster |
| 413-428 | the leader is cut off | it answered none of 2,067 requests. **17 writes got 429** around the healing |
| 458 | power loss of all | ready 26 s after the restart |

**Seed 505117: four machines, default thresholds.**

| second | what | seen |
| --- | --- | --- |
| 45 | a drain; the leader is killed as it logs the swap, for 15 s | no query failed. **385 writes got a 429 that blames the rate, and 5 got 503, within 3 s** |
| 116 | a drain; the leader is killed as it logs four voters, for 15 s | no query failed; **2 writes got 503**. It was ready 44 s after its start |
| 87, 157 | those drains are cancelled | the leavers took tiles again |
| 188 | a node is destroyed a second into a drain | no other node failed a query or write. The drain paused when it was given up, 62 s later, and after 16 s more every tile had three copies |
| 342 | the drain is cancelled, and the lost name starts empty | ready in 15 s |
| 412-427 | a ledger member is cut off | it answered none of 2,678 requests |
| 459 | power loss of all | ready 25 s after the restart |

- **Until the destroyed node was given up, the leaver took no copies, so new tiles had two.** In that minute the other two
  went from 84 tiles to 118, and it stayed at 75. P1 held, since two copies are synced before an acknowledgement.
  Since 97ffbb0 a drain pauses as soon as such a node is down.
- A restarting member's first 503s, before it had read its folder, lacked `Gridfold-Cluster`. That too was mended.
  The runs at d2997fd show both mends.
- The late faults came 30 s later than planned, so the load ended 14 s after the last restart. The times to be ready are
  therefore partly without load.

## On separate machines again, at d2997fd

The load, the machines and the duties were as above, but the second cluster's first machine had 8 cores. Nodes had `--memory 6g`.
Both runs kept every check that was tried. Those on namesakes, backups and full disks were not. The horizon of the dataset with a
fixed retention never fell, in 6,498 listings.

| | seed 440029: the founders' machine | seed 505123: drains |
| --- | --- | --- |
| acknowledged readings, none lost | 174,239,444 | 176,383,803 |
| answers that were exact, undecided, wrong | 802,164, 8, 0 | 865,909, 0, 0 |
| queries that healthy nodes failed | none of 765,587 | none of 822,104 |
| writes that they refused | 7 | 456 |

| seed | second | what | seen |
| --- | --- | --- | --- |
| 440029 | 39 | the founders' machine, with the leader, is destroyed | no other node failed a request. Three copies again 28 s later; forgotten by second 243 |
| | 259 | a new machine runs the same commands | all three waited, said why, and answered nothing |
| | 297 | they get a seed, and `bootstrap` is sent again and again | all 53 replies were 400. Ready in 15 s, in the old cluster |
| | 354-369 | a ledger member is cut off | it answered none of 1,994 requests. 7 writes got 429 around the healing |
| | 404 | power loss of all | ready 17 to 27 s after the restart, under load |
| 505123 | 45 | a drain; the leader is killed as it logs the swap, for 15 s | no query failed. **246 writes got a 429 that blames the rate** |
| | 124 | a drain; the leader is killed as it logs four voters, for 15 s | no query failed. **134 writes got 503 and 37 got 429 within 6 s, and 30 got 503 as it came back** |
| | 207 | a node is destroyed a second into a drain | the drain paused after 3 s, and the leaver went from 63 tiles to 85 before the give-up. Three copies 14 s after that. 2 writes got 503 |
| | 312 | the drain is cancelled, and the lost name starts empty | ready in 16 s |
| | 365-380 | a ledger member is cut off | it answered none of 2,706 requests. 7 writes got 429 around the healing |
| | 410 | power loss of all | ready 17 to 28 s after the restart, under load |

An earlier run, seed 440023, **has no verdict**. By the operator's mistake the founders never came back, so nothing was read back. The
other nodes failed no query or write. The checker had not finished after 45 minutes, probably because the batches in doubt were never settled.

## Three machines at 753ca1a: failed

This commit has the hot index, credits and the ledger of two, but not yet the new warm-up. Seed 331 ran the same load for 310 s, on three
machines of 4 cores. None of 109,159,464 readings was lost; 494,306 answers were exact, 4 undecided and none wrong.

| second | what | seen |
| --- | --- | --- |
| 39-54 | a node is cut off | it answered none of 1,428 requests, and the others failed none |
| 89 | a node loses power, for 85 s | the others failed no request. It was ready 63 s after its start |
| 126 | a second one loses power, and starts 2 s later | the third was ready again 4 s after that start, and the restarted one after 18 s. 347 writes then got 429 or 503 |
| 244 | power loss of all | ready 15 to 25 s after the restart. **Ready nodes refused 1,943 queries as overload until second 288, which broke `queries-go-on`** |
| 492 | the load has been over for 180 s | **`the-cluster-heals` broke**, though all were up and every tile was healthy |

Neither cause is proved, and neither was mended by this check. [Guarantees](../docs/guarantees.md#beyond-them) allows refusals when all nodes
have just restarted under load, but the larger clusters above refused none once they were ready. For the second, all that `chaos` can still
have been waiting for is `unchecked_tiles`. The first round of the scrub reads 10 MiB a second, so it outlasts a fixed limit once a node holds about 2 GB.

## That run again: failed twice

A third reader repeated seed 331 with the same times, memory and limits, at about df74c0e and, after a mend, at about c70517f. Both have the warm-up and the
quicker first scrub. Two things differ from 753ca1a: the machines, and that `chaos` now also asks for regions and ranges of values.
A node owed service as above. One machine seemed slower than the others.

| | df74c0e | c70517f |
| --- | --- | --- |
| acknowledged readings, none lost | 90,889,421 | 79,075,648 |
| answers that were exact, undecided, wrong | 379,655, 0, 0 | 366,082, 23, 0 |
| **`queries-go-on`** | **13,214 of 357,125 failed** | **805 of 329,088 failed** |
| queries refused before the first fault, or while a node was cut off | 4,413 | not known: see below |
| from the pair's return until the third was ready | 270 | 204 |
| after the power loss of all | 8,519 | 68 |
| queries that the client held back | 72,060 | 99,524, most while it was starved |
| writes that ready nodes refused | 759 | 1,018 |
| **the pair was ready, after the start** | **25 and 32 s** | **25 and 32 s** |
| the node that was away for 85 s was ready after | 67 s | 48 s |
| all were ready, after the last start | 28 to 31 s | 28 to 39 s |
| the other checks that were tried | kept, `the-cluster-heals` too | kept, but for `writes-go-on` in seconds 2-8 |

**The second run's first 40 s prove nothing.** By the operator's mistake, checks of earlier records starved the client, and its requests timed out
while the nodes idled. That is about 530 of the 805 failures, and both of `writes-go-on`. The nodes also held fewer rows later, and the gain is not all the mend's.

**The cause at df74c0e was full cores.** Refusals began at second 25, with no fault, under the crowd. Profiles gave these shares of a node's CPU time:

| | just after the restart of all, from the first refusal | a new cluster under the crowd (seed 332) |
| --- | --- | --- |
| the optimising compiler | 25% | 15 to 26% |
| scanning tails row by row | 10 to 22% | 7 to 11% |
| most of those scans were for | plain boxes, at times that the hot index did not cover yet | rows not yet folded into it |
| searching the hot index | 4 to 5% | 8 to 11% |

Regions and ranges of values were a wrong guess: they made at most 7% of those scans after the restart. The rebuild and the scrub took 2 to 4% each. The mend gives cells to tails
that plain boxes scan often. Nothing mends the pair's wait. On these machines the warm-up takes up to 20 s of the 30, and without it the pair took 18 s.

## A slow machine and a full disk

Seed 332 ran the same load for 240 s at about df74c0e, **and broke `queries-go-on`**. It was not repeated after the mend. That is by a count of the refusals; the checker was not given the faults' times.
Every check that it tried was kept: none of 95,403,246 readings was lost, and all 445,185 answers were exact.
The table has what clients of the healthy nodes saw. Latencies are of requests that were served, in ms, at the worst of those nodes.

| second | what | queries refused | median, p99 | writes refused | median, p99 |
| --- | --- | --- | --- | --- | --- |
| 45-60 | no fault and no crowd | none of 30,660 | 21, 199 | none | 64, 219 |
| 60-120 | the leader gets 100 ms of delay, 5% loss and 20 disk operations a second | **17 of 90,776** | 13, 710 | none of 18,397 | 55, 585 |
| 120-165 | it catches up; the refusals came once it had | **420 of 90,890** | 220, 1,707 | none | 180, 1,265 |
| 165-226 | another's disk is full to its last byte | **1,189 of 67,527** | 144, 1,962 | 23 of 17,262 | 124, 1,087 |
| 226-240 | room is made, and it copies its tiles back | **2,571 of 16,368** | 924, 3,039 | 33 | 268, 1,559 |

The client held back 44,120 more queries. The slow node itself refused one query and no write, and took about half a second for each. No node went a second without
acknowledging a write, and no healthy node blamed a disk. With the full disk, the refusals began when the crowd came.

These records also bear on the [rules for overload](../docs/contributing/load.md), which no check in `chaos` judges.

| rule | seen |
| --- | --- |
| a slow leader hands over | another node led within a second |
| a slow replica, or one with a full disk, is left behind and catches up | yes, both; the others refused no write for the slow one |
| a node that sheds keeps the wait at 10 ms, or 1 s for large queries | **not as clients see it.** While most were refused, the median of the rest was 1.2 to 1.6 s |
| a query ends after 3.5 s | about so: the slowest answer took 4.3 s, and the slowest 503 5.5 s |
| a query whose replicas are only busy gets 429 | **doubtful:** with the full disk, 524 of the 1,189 were 503, though two replicas were up |
| an overloaded flow gets 429, which stores nothing and has `Retry-After` | yes |
| bursts, the budget for asking again, late writes giving way, the share of the heap | not tried: a record does not show them |

## Both seeds at 70b9d7b3

A fourth reader ran each seed once, after [the last mends](why-healthy-nodes-refused.md), on three machines of 4 cores with `--memory 6g`. The load and the faults' times
were as recorded, to within a second. A node owed service except from its own fault until its `/readyz` gave 200. The partition parted only the servers, so clients reached
the cut-off node. That is stricter than the lost packets of the run before, since an answer could now arrive. **Seed 331's client had 4 cores, where earlier ones had 8.** Seed 332's had 8.

| | seed 331: **failed** | seed 332: passed |
| --- | --- | --- |
| acknowledged readings, none lost | 101,054,518 | 94,569,246 |
| answers that were exact, undecided, wrong | 418,853, 1, 0 | 490,401, 0, 0 |
| queries that the client held back | 39,774, of which 33,541 before second 22 | 7,234, in seconds 1-7 |
| writes that failed at a node that owed them | 23 | none |
| `saved-data-is-never-lost` | 0 of 102,386 | 0 of 95,689 |
| `acknowledged-writes-are-seen` | 0 of 9,076,372 | 0 of 10,535,366 |
| `answers-are-exact` | 0 of 69,523,739 | 0 of 55,377,100 |
| `once-seen-always-seen` | 0 of 1,156,378 | 0 of 382 |
| `equal-cuts-give-equal-answers` | 0 of 471 | 0 of 439 |
| `cuts-never-go-back` | 0 of 529,922 | 0 of 594,519 |
| `one-cluster-answers` | 0 of 3 | 0 of 3 |
| `refused-writes-store-nothing` | 0 of 760,713 | 0 of 824,385 |
| `bad-rows-are-named` | 0 of 925 | 0 of 977 |
| `not-found-is-fresh` | 0 of 4,117 | 0 of 115 |
| `deletion-happens-at-a-cut` | 0 of 9,174 | 0 of 4,299 |
| `retention-happens-at-a-cut` | 0 of 15,638 | 0 of 10,488 |
| `expired-rows-are-counted` | 0 of 2,919 | 0 of 2,539 |
| `dropped-rows-stay-dropped` | 0 of 1,865 | 0 of 1,900 |
| `replies-are-well-formed` | 0 of 710,164 | 0 of 591,886 |
| `cut-off-nodes-refuse` | 0 of 3,230 | not tried |
| `refusals-take-five-seconds-at-most` | 0 of 1,889 | not tried |
| `queries-go-on` | **4 of 353,824** | 0 of 417,590 |
| `writes-go-on` | 0 of 85,718 | 0 of 112,077 |
| `nodes-stay-up` | 0 of 1 | 0 of 1 |
| `the-cluster-heals` | 0 of 1 | 0 of 1 |
| `the-run-proves-something` | 0 of 1 | 0 of 1 |

| seed | second | what | seen |
| --- | --- | --- | --- |
| 331 | 2-21 | the load begins | **4 queries and 8 writes got no reply in time**, and the median query took 3.3 s |
| | 39-54 | the leader is cut off | from the first moment it answered none of 3,579 requests, and none waited over 4.3 s. The others failed no query or write. It gave 15 writes a 429 just after it was ready again |
| | 89 | it loses power, for 85 s | the others failed no query or write. It served from 51 s after its start, but **was still not ready after 70 s**, when the next fault came |
| | 126 | a second loses power, and starts 2 s later | the third served fully 10 s after that start. The restarted one **served after 29.2 s, of the 30 promised, and was ready after 32** |
| | 244 | power loss of all | writes were taken 14 s after the start. Most queries got 503 for 10 to 20 s more, and some until 44 s. **Ready after 42 to 47 s**; no query failed after that |
| 332 | 60-120 | the leader gets 100 ms of delay, 5% loss and 20 disk operations a second | another led within a second. No query or write failed; the others' p99 was at most 219 ms in any 15 s. Six exports through the slow node broke, as they may |
| | 165-226 | another's disk is full to its last byte | no query or write failed |

**The four time-outs were very probably the client's.** From second 2 to 19 its cores were 99 to 100% busy, and until second 14 the nodes' were 6 to 52% busy. The record has no reply at all
from 10.5 to 13.8 s. The four queries went to three nodes, and all ended within a millisecond of each other. The verdict stands, and the seed was not run again. The nodes also got
less load than was asked for in those seconds. Even 8 cores are full for the first 6 s, since the client warms up only over TLS.

**A returning node is slow to be ready, and that excuses it for longer.** In seed 331 one node owed nothing from second 89 to 294. It copied tiles until second 229 and never logged the end
of its [rehearsal](coming-back.md), which may take two minutes. After the power loss of all, readiness took 28 to 39 s at c70517f, on other machines. The pair's 30 s is kept for serving, with under a second to spare,
and missed if it means `/readyz`. No check behind `--url` judges either.

These runs do not cover:

- `one-process-has-a-name`, `backups-hold-one-cut` and `full-disks-refuse-writes`;
- pauses, one-way partitions, wrong clocks, a failed fsync, and lost, old or damaged disks;
- joins, drains, a restart before the absent member is dropped, and TLS;
- the number of copies in P1, and merge workers that crash alone in P3. A power loss shows only that the readings survive.

## A rolling upgrade from 0.3.1 to 66ba75b

Three nodes on a busy machine took 20,000 readings and 200 queries a second. Each was stopped and started with the same
options. The status named the last old node, and then none. Horizons then fell, and 0.3.1 stopped on an upgraded folder,
calling that a bug. There were two runs, one with each release's `chaos`. **Both reports say FAILED**, since neither checker
knows both sets of rules. So the failures were traced in the records.

| client | broken | cause |
| --- | --- | --- |
| 0.4.0, seed 31 | `retention-happens-at-a-cut`, 620 | no horizon falls before the feature level rises. The record up to the last node's return has all 620 |
| | `expired-rows-are-counted`, 496 | 0.3.1 counts none. With its nodes' replies taken as unknown, 0 of 1,631 fail |
| 0.3.1, seed 32 | three checks on the dataset with a retention | it knows no `expired` and no falling horizon. Without that dataset they are kept |
| | `replies-are-well-formed`, 58 more; `queries-go-on`, 54 | the 400 for swapped corners, each of them |

Each run read 4.1 million readings back. Under the 0.4.0 client every other check was kept, with 47,694 exact answers, and
no node that was not restarting failed a query or write. The changelog has the steps for `expired` and for the corners.

An earlier trial upgrade broke `answers-are-exact` 142 times. A node of 0.3.1 may send a write twice and not say so. With
only those nodes' writes allowed to count early, that record has no such failure in 933,101.

## On one busy machine

| seed | run | result |
| --- | --- | --- |
| 11 | 5 nodes; `lose-founders`, `unmounted`, `copy`, `clone` | passed: 8,921 exact answers, 9 undecided |
| 12 | 4 nodes; `cancel-drain`, `loss-amid-drain`, `spoil-running`, `clone`, `copy` | passed: 16,543 exact |
| 13 | 4 nodes; `wipe-running`, `loss-amid-drain`, `hand-over` at steps 1, 3 and 4, `join`, `cancel-drain` | passed: 20,878 exact |
| 14 | 5 nodes, TLS, 27 kinds of fault, at d7a3535 | **failed `replies-are-well-formed` once**; 32,423 exact, 17 undecided |
| 14 | the same at 035d846, with a client that allowed such a start | passed: 34,040 exact, 10 undecided |
| 14 | the same kinds at e9d0205, with the strict client and the default rates; run by an author of the server | passed: 50,932 exact, 7 undecided |
| 14 | 5 nodes, TLS, 28 kinds of fault, `--seconds 780`, at d2997fd; run by the second reader | passed: 92,439 exact, 2 undecided |

In that failure an export met a flipped bit, and its reply began with an empty line. A node holds back an export's first
4 KiB, so a small one that fails is only a line end and the documented mark. `chaos` predates the mark, and gave up
before it saw whether the connection broke. The record lacks the body, so this cause is from the node's log and the code. The laxer client was not kept.
Instead an export now begins with its header even if it fails at once (6d661c9).

## Changes to tests and checks, from 0.3.1 to 035d846

| change | verdict |
| --- | --- |
| `chaos`: a horizon may fall | **It was weaker.** Any allowance for skew excused a fall of up to 10 s with no change of retention. Every real run has one; only the unit tests had none. Now clocks must be allowed to differ by more than a step. The rest is stricter: a horizon has a floor, and must fall when it should |
| the simulation: a horizon may fall | **It was weaker.** One wrong clock, or a wrong rate, excused every fall for the rest of the run. Now it takes a majority, and 1,260 seeds pass. The rest is stricter: it sees every move, and bounds the speed |
| `ExpiryCheck`; `accepted + expired` | As strict. With no horizon, `expired` must be 0 |
| `BackfillCheck`, the simulation's `Oracle`, `bench`'s early writes | Stricter: a write counts from exactly its cut. An answer that `BackfillCheck` cannot explain is undecided, not wrong, if a horizon may have parted a doubtful batch; the 1% limit bounds that |
| `ConnectionTest` waits 400 ms before a client goes | **Narrower**, as the product is: a query whose client goes within 200 ms is no longer cancelled |
| `FreshnessAudit` asked nothing of a name with two processes | Undone. It now excuses only a seat's new process until the others know of it |
| `Trial` excuses requests while two seats are away, and healing if both are lost | Sound: that is two faults. The history is still checked |
| `DiskLoss` leaves some harmed nodes running; `SwapTest` counts terms; 1,000 seeds for 40 | Stricter |
| `GridfoldTest`'s failed writer, `KafkaTlsIT`, `HaltIT`, `JsonInputTest`, `StreamTest`, `QueryTest`, `TimeReaderTest`, `QuestionPropertyTest`, `WriteTest`, `ThreeNodesIT`, a connection too many | Each follows a documented change, and asserts the new value as exactly |
| `SecurityIT`'s foreign node trusts both authorities | As strict: it could not start otherwise, and is still kept out |
| `bench` can excuse slow writes again, for 0.3.1 | As strict, since that is off unless asked for |
| `CopiedFolderTest` audits the live cluster and not the trial; `SearchTest` | Stricter |
| `OldRecordTest` and the tests of `Rows.split` are gone | Sound: so is their code |
| the other removed lines | New names and signatures |

A restarted seat counts in rounds only once both others know of it. By reading, not by trial: it cannot be ready before
then, since its first round needs those two. So a crash in that moment is a second fault, and `--absent` or a change of
seats ends the wait.

The changes to tests from 035d846 to 10b56ad were judged sound. `Simulation.loseAMachine` is as strict on copies and stricter on
serving, but its limit for healing now starts when the machine is given up. The test that replaced those of `Rows.split` does not cover a batch's split at 4,096 rows.

The second reader then judged these.

| change | verdict |
| --- | --- |
| `chaos`: the tightened horizon check (c178f7e) | Stricter than the one before, and as strict as 0.3.1's on local runs. **Behind `--url` it was still weaker:** the default skew of 1 s is over half a step, so it excused a fall of up to 11 s. The default is now 0.5 s, which excuses none (cd120fd) |
| the simulation: the tightened horizon check (66ba75b) | Stricter than the one before. **It still counted wrong clocks on nodes that never voted.** Now it does not (cd120fd), and 1,050 seeds pass. A majority of wrong clocks still excuses falls for the rest of a run, which 0.3.1's check did not |
| `CrowdDrills.fullWriters` (new in 76ffb8b, changed in 26e7180) | Stricter. The assertions are the same, and a leader's reports to itself are now withheld too. With rows sent in place of a request for room, it failed on 1,473 batches |
| `Simulation.loseAMachine` (1824c4d) | As strict as before 3dfe6ca on time: 60 s from the loss. Stricter otherwise, since serving and the give-up must fit in them too |
| the planted bugs changed from 834c7c5 to d2997fd | All three are caught at d2997fd: `follow-the-fastest-clock`, `apply-slice-twice` and the new `hedged-copy-names-no-cut` |

The two tightenings in cd120fd have had no other reader.

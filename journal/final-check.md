# The final check

The promises of the design, the API, the README and the docs were listed and compared with the named
checks of `gridfold chaos`, by a reader who wrote none of the code. No run gave a wrong or stale
answer, or lost a reading. The misses are all in availability.

## Release 0.3.1

The commit checked is e4de410. It passed on seven machines, in a rolling restart and on one machine, seed 821504197
included. **The [rolling upgrade](#three-machines-at-e4de410) failed `queries-go-on` again, on a machine that lost 18 to 38% of its CPU
to its host. That is not fixed, and the upgrade was not run again.**

### Seven machines, at e4de410

Seed 945870037 had the load, faults and duties of [d626e22's run](#separate-machines-at-d626e22), with the rollback at its planned second.
One duty was added: no write may blame the one full disk. It passed: 177,300,425 readings read back, 904,366 exact answers,
4 undecided. It split 19 tiles, made 280 moves and relayed 52,019 rounds. `full-disks-refuse-writes` was not tried.

| what | result |
| --- | --- |
| requests that failed on a node with no fault | No query. **91 writes got 503 in seconds 151 to 157**, while another node caught up after a power loss. 89 were on a machine whose host then took 55% of its CPU. Writes went on, so no check broke |
| the power loss of all | **Queries failed for 10 s from the restart, and writes for 20 s. 54 refusals took over 5 s, and up to 5.4 s** |
| backups | Two met a fault and broke. The third, of 5.6 GB, was restored and read back |
| the emptied member; the rolled-back one | They were ready 31 and 21 s after their starts |
| `/readyz` | All 15 queries after a change to 200 were answered, within 174 ms |

### Three machines, at e4de410

Seed 260176035 had the load, timing and duties of [the last upgrade](#the-rolling-upgrade-at-d626e22). The three runs followed each other on the same machines,
once each. "Stolen" is the share of CPU that the host kept from the worst machine, by halves of a minute.

| run | stolen | queries sent | owed queries that failed | readings read back | exact, undecided |
| --- | --- | --- | --- | --- | --- |
| upgrade from 0.2.0 | 18-38% | 424,012 | **1,411 of 358,971** | 92,205,279 | 417,846, 0 |
| restart, all on e4de410 | up to 9% | 484,032 | none of 409,022 | 94,940,210 | 480,964, 47 |
| a control: upgrade from 0.2.0 to 0.3.0 | up to 15% | 484,386 | **613**, all but one with 429 | not judged | not judged |

These are the upgrade's failures. Every node was a replica of every tile, and the third was the starved one.

| seconds | the three nodes ran | failed | through |
| --- | --- | --- | --- |
| 26, 44 | 0.2.0, 0.2.0, 0.2.0 | 70 with 429 | the third |
| 85, 100-104 | 0.3.1, 0.2.0, 0.2.0 | 48 with 429 | the third |
| 112-120, 144-147 | 0.3.1, 0.3.1, 0.2.0 | 1,199 with 429 | the third 935, the first 264 |
| 158-236 | 0.3.1, 0.3.1, 0.3.1 | 94 with 503, after 3.5 s | the first 46, the second 45, the third 3 |

- **The 429s came from 0.2.0.** By the metrics only the third node turned shares away, and only before its upgrade.
- **The 503s are 0.3.1's own.** All three nodes were over 90% busy. The third was ready after 55 s, and the others after 30.
- **The count understates the overload.** `chaos` lets 256 queries wait for each node, and sends none while all are full. So it left out
  about 60,000, nearly all after second 140, when some seconds' median passed 1 s. No check counts those. A node that queues and does not
  refuse meets this limit sooner, and `chaos` cannot fill a queue of 2,048 on three nodes.
- 438 owed writes got 429 or 503, against 2 in the restart and 16 in the control. `writes-go-on` was kept.
- Before it was ready, the third node refused 94 requests after more than 5 s, and up to 5.3 s. In the restart it was 40, and 5.2 s.

The restart and the control had about the same CPU, and suggest that the longer queue helps. But one began on 0.3.1 and
the other on 0.2.0, and 439 of the control's failures came while its third node still ran 0.2.0.
**No run shows an upgrade of three busy machines to 0.3.1 that keeps `queries-go-on`.**

### One machine, at e4de410

The machine's other cores were busy.

| seed | run | result |
| --- | --- | --- |
| 821504197 | 4 nodes on 4 cores, TLS, disks that fill, every fault, 600 s | passed all 21 checks: 73,218 exact answers, 28 undecided. The slowest query of the first 12 s took 1.6 s. **After a kill of all, 450 refusals took over 5 s, and up to 7.9 s**; 34 more took up to 5.4 s |
| 772882442 | 7 nodes on 8 cores, every fault but full disks, 480 s | passed: 61,282 exact answers, 9 undecided. 2 refusals took 5.1 s |
| 5, 6 | 3 nodes on 4 cores, `--faults deafen,mute` and `deafen`, 200 s | both passed: 23,239 and 23,603 exact answers |
| 1-100,000 | the simulation, with 5,000 crowd seeds | all passed: 9,544,246 answers equal to a scan |
| 0-99,999 | storms | all passed |
| -200 to 200 | the nine planted bugs | [all were caught](planted-bugs.md), and every patch applied |

By 58609c7, `chaos` warmed its clients only over TLS, and a lone founder had no stand-in. That commit had only three short runs, and
passed them: seed 821504197 for 15 s, and seeds 772882442 and 6 for 60 s.

### The warm-up of chaos

3d6c081 changed `chaos` after seed 821504197 had failed, and the change is sound. That seed's first 15 s ran on four cores, three times
for each pair of `chaos` and nodes, in turn. A Python client on other cores asked 20 times a second, each time on a new TLS connection.
The figures are for the load's first 12 s, in which about 1,490 queries are due.

| `chaos` | nodes | slowest query by `chaos`, s | by the outside client, s | queries sent | `queries-go-on` |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 0.3.0 | 24.6, 17.3, 16.4 | 2.0, 2.3, 2.4 | 1,108-1,186 | **broke in all three** |
| 0.3.0 | 0.3.1 | 11.4, 15.5, 13.8 | 0.7, 0.8, 0.8 | 1,176-1,331 | **broke in all three** |
| 0.3.1 | 0.3.0 | 2.5, 4.6, 5.0 | 2.5, 4.6, 5.2 | 1,476-1,489 | kept |
| 0.3.1 | 0.3.1 | 1.7, 1.6, 0.9 | 1.7, 1.6, 0.8 | 1,488-1,489 | kept |

The outside client had no failure in any run. So the old `chaos` lost the time itself, and the new one agrees with an outsider.
It sends more, and the nodes are slower under it. No check, limit, seed or fault changed. With a node stopped for 9 s behind its back,
it failed `queries-go-on`, as it should. It is gentler in one way: the nodes held 275 to 750 connections, and before 1,100 to 1,700.
The nodes of 0.3.0 pass it too, so it is the change of the test that makes this seed pass, and not the stand-in.

### Other changes to tests

| test | change | verdict |
| --- | --- | --- |
| `QueryQueueTest` | A stall of 700 ms sheds a queue of 3,000, where it shed one of 1,000. Three tests are new. | Sound: it follows the design, and asks for fewer refusals. Three cases fail with the old limit of 64, and two with no early shedding. |
| `SlownessTest`, `SlowNodeTest` | The case of `isPrompt` went with its code. | Stricter. Both fail with the old rule that moved half. **They and `QueryQueueTest` all pass if `Scatter` ignores a reply's longest wait.** |
| `RehearsalTest` | It sets the flag for warming up itself, where a rehearsal did. | **A little weaker**, by reading. `ThreeNodesIT` shows that readiness waits for a stand-in, but no test that it waits for a rehearsal on a cluster with readings. |
| `RestoreDrill`, `SlowSearches`, the others | shared code, and added tests | Nothing is loosened. |

### New promises that no named check covers

These were tried on local nodes of 512 MiB. The [older ones](#promises-that-no-named-check-covers) were not tried again, but for `/readyz`.

| promise | trial | result |
| --- | --- | --- |
| Nodes of 0.2.0, 0.3.0 and 0.3.1 work together. | one of each under `chaos --url` for 100 s, each killed once | 13,218 exact answers; only the killed node failed requests |
| A burst of queries costs time. | 500, then 1,000 series at once, on one core | all answered within 2.2 s; 0.3.0 refused 291 and 646 |
| A node refuses only after a wait of 2.5 s, or with over 2,048 waiting. | 1,500 series at once; 1,900 plain queries | **206 and 342 got 429 within 0.5 s**, for too many queries in hand. That limit of the gateway's is as in 0.3.0. The promise holds only of a replica's queue |
| A slow node passes nearly all of its work on. | one of three shared its core with 4, then 10 busy loops | It passed on 60% and 82%, and refused nothing. **0.3.0 passed on 55% and 80%**, so this trial shows no gain |
| An empty cluster's nodes warm up for 3 to 5 s, and keep nothing. | three nodes; then a write to a dataset `stand-in` and a kill, both during the warm-up | 5.0 to 5.1 s, with no dataset or folder left. The write survived, and the next start had no stand-in |
| The log names the node that joined or leads. | the same logs | as documented |
| `chaos` warms up for about 15 s, and not on another server. | one timed start on a busy machine; a cluster on its port | **23 s**; it exited with 1, named the port and wrote nothing there |

## Release 0.3.0

The last commit checked is d626e22. It passed [on seven machines](#separate-machines-at-d626e22). **Two of its runs failed
`queries-go-on`, both on new nodes that were short of CPU, and neither failure is fixed:** [the rolling
upgrade](#the-rolling-upgrade-at-d626e22) and [a cold start on four cores](#one-machine-at-d626e22).

### A first try, at c149be5

Its record was lost, so these are only its reported results.

| run | result |
| --- | --- |
| a rolling upgrade from 0.2.0 under load | exact answers, but **failed `queries-go-on`**: 264 of 432,480 queries got 429 while the crowd held 90% of the traffic. 0.2.0 gave 429s too, before any node was restarted |
| the simulation, 105,000 seeds | **seed 83958 failed**; see [below](#seed-83958) |
| 100,000 storms; the nine planted bugs | all passed; all were caught |
| 24 small nodes, started cold under load | **most requests failed for 35 s** |

### Separate machines, at 334e878

Seven virtual machines of four cores, with `--set fan-out=3` and TLS, took 400,000 readings and 2,000
queries a second for 430 s from one of eight cores. Duties were added to the record as for 0.2.0: every node
owed queries and writes throughout, except from its own fault until the next one, and between the power loss
of all and second 300. Seed 108367273 passed: 165,677,949 readings read back, 842,066 exact answers,
1 undecided. **Both backups met a fault and broke, as they may, so none was restored.**

| second | fault | what clients saw from the other nodes |
| --- | --- | --- |
| 16 | a join | nothing |
| 42-57 | the leader cut off both ways | nothing |
| 69-85 | 3% loss, 3% reordering and 1% repeats of one node's packets | nothing |
| 92-108 | a member's disk at 50 operations a second | nothing |
| 115-195 | clocks 90 s fast and slow | nothing |
| 122-127 | the leader paused | nothing |
| 137-145 | one node's power loss | nothing |
| 175-187 | a member cut off one way | the first backup broke |
| 199-214 | the leader's disk full | nothing |
| 226-231 | the leader killed | nothing |
| 255-260 | power loss of all | **queries failed for 3 s after the restart, and writes for 11 s**; no refusal took over 4 s |
| 300-304 | a member's power loss, and an emptied disk | nothing; it was ready 13 s after its start |
| 342-354 | a member paused, then killed and rolled back by 8 s | the second backup broke |
| 390 | a drain | nothing |

### The rolling upgrade, at 334e878

All runs had four-core virtual machines, TLS, the full load and the crowd. Each node in turn got SIGTERM
and was started on the new release, 25 to 45 s after the one before. The runs of three and four nodes
share seed 833220431; that of seven had 817463453, relays, and a backup that was restored and read back.

| nodes | run | readings read back | exact, undecided | requests that failed |
| --- | --- | --- | --- | --- |
| 7 | upgrade | 111,513,238 | 567,134, 0 | only on the restarting node, for 1 to 2 s |
| 4 | upgrade | 95,007,199 | 482,057, 0 | the same, for up to 5 s |
| 3 | upgrade | 95,554,402 | 484,377, 0 | the same, for 2 s |
| 4 | 0.2.0, no faults | 95,614,438 | 486,498, 0 | none |
| 4 | no faults; meant as the upgrade, but a faulty script upgraded before the load | 95,579,438 | 485,760, 5 | none |
| 4 | no faults | 95,342,438 | 485,514, 0 | none |
| 3 | no faults | | not judged | none |
| 3 | no faults, each node pinned to two cores | 71,495,848 | 363,516, 0 | none |

Who failed when was read from the reports' lists of seconds, not from added duties.

**The first try's failure did not come back, and its cause is not known.** Nothing here confirms the guess
that CPU was short: three nodes were about half busy, and did without half their cores. That try's machines
may have been slower, and its server allowed 50 retries of reads a second where this one allows 20. The 429s
that it saw on 0.2.0 alone did not come from mixing releases.

An upgrade does cost time. The p99 of queries over a whole run was 212 to 434 ms with one, and 19 to 58 ms
without.

### One machine, at 334e878

| seed | run | result |
| --- | --- | --- |
| 186432793 | 4 nodes on 8 cores, TLS, disks that fill, every fault, 600 s | passed all 21 checks: 72,163 exact answers, 5 undecided |
| 881228742 | 7 nodes on 8 cores, every fault but full disks, 480 s | **failed `writes-go-on`**: no write was acknowledged for 5.6 s after the leader was deafened. 58,564 exact answers, 8 undecided |
| 5 | 3 nodes on 4 cores, `--faults deafen,mute`, 200 s, to reproduce it | **failed `writes-go-on` 7 times**, with stalls of up to 10.8 s or more |
| 5 | the same with `--set election=300ms` | passed |

b30cc08 had raised `election` on small nodes from 300 to 900 ms. Leaders that are lost in quick succession
multiply it by up to eight, which is now 7.2 s, and "quick" is counted in time-outs too, so it became three
times as long.

### Separate machines, at 22e36e8

The run of seven machines was repeated for 470 s with seed 743733520, and passed with the same duties: 177,074,620
readings read back, 905,316 exact answers, none undecided. Two backups met a fault and broke. The third ran after the
drain began, and was restored and read back. No node failed a request for another's fault. **After the power loss of
all, queries failed for 7 s from the restart, and writes for 18 s.** No refusal took over 4.8 s.

### The rolling upgrade, at 22e36e8

Three nodes ran as above, with seed 260176035, and were restarted at seconds 59, 104 and 149. Each owed
queries and writes except for the 45 s after its own restart. 94,915,558 readings were read back and
478,783 answers were exact, but **the run failed
`queries-go-on`**. The last node gave 816 queries 429, and 678 of them came in seconds 203 to 208. By then all
nodes ran the new release, that one had been ready for 29 s, and the crowd held 90% of the traffic.

| node | busy in seconds 200-210 | shares that it turned away | 429s |
| --- | --- | --- | --- |
| the first | 72% | 0 | 0 |
| the second | 52% | 0 | 0 |
| the last | 93%, and 89 to 99% in the 40 s after its start | 1,404 | 816 |

So one node was short of CPU, and the cluster was not. By reading, a gateway goes on asking its own replica
after that one has said that it is overloaded: `ReplicaChooser` does not apply `avoid` to the node itself, and
`Slowness` passes on half of the boxes at most. Once the retry budget is spent, the query gets 429 with no other
replica asked. This was not staged. The first try's failure looked the same.

### One machine, at 22e36e8

The machine's other cores were busy, and early in the run of seven, restarts took two to four times as long as at 334e878.

| seed | run | result |
| --- | --- | --- |
| 5 | 3 nodes on 4 cores, `--faults deafen,mute`, 200 s | passed: 23,441 exact answers. The longest stall of writes was 3.4 s |
| 881228742 | 7 nodes on 8 cores, 480 s | passed: 58,596 exact answers, 27 undecided. **It ended six faults sooner than before, short of the one that had failed** |
| 881228742 | the same for 620 s, to get past that fault | passed: 64 faults, 75,465 exact answers, 24 undecided |
| 6 | 3 nodes on 4 cores, `--faults deafen`, 200 s, run by the fix's author | **failed `queries-go-on`**: 8 of 17,985 queries got 429 |
| 6 | the same, by the checker | passed: 22,562 exact answers. That does not undo the failure |
| 12844013 | 4 nodes on 8 cores, TLS, disks that fill, every fault twice or more, 600 s | passed all 21 checks: 69,835 exact answers |
| 766566808 | 356 requests of 4,097 to 332,534 rows, a tenth of them repeats, as CSV and as NDJSON with each line end; 3 nodes of 512 MiB, 10 kills, then a kill of all | 2,531 series and the exports of 1,247,434 rows equalled a scan, and each request counted whole or not at all. No node exited by itself. **49 of 2,870 series got 429** |
| 0-99,999 | storms | all passed |
| 1-100,000 | the simulation, with 5,000 crowd seeds | all passed |
| -200 to 200 | the nine planted bugs | the run stopped at the second, whose patch did not compile. With that renewed, all were caught |

Seed 6's eight queries were sent within 3 ms of each other, 0.4 s after a node was deafened and 3 s into the load.
They were refused 2.1 to 2.5 s later. The median query already took 0.9 s in the second before the fault, so CPU
was short, as the guarantees allow of new nodes. But the other work on the machine is not shown to be the cause:
in all six such runs on four cores, the median was 0.7 to 1.2 s in the load's first second.

The trials of [the promises that no check covers](#promises-that-no-named-check-covers) were repeated on four
cores. All answers were exact, and three results differed.

| trial | result |
| --- | --- |
| 12 of the largest writes | 10 tries got 503 first, as the API warns |
| `buffer-bytes` of 16 MiB | the gauge peaked at 17.2 MiB |
| 2,000 slow clients, most of which ask for a script 40 times | **1 of 100 ordinary requests got no reply**; the trial's client waits 30 s, and kept no cause. In four more rounds all 400 were served, but **the slowest of each took 7 to 21 s**. The node logged no lost peer |

Since 334e878 tests were only added (`PatienceTest`, `BatchTest`, and cases of `JsonInputTest` and
`PeerNetworkTest`), and `SlicerTest` follows a new signature. `chaos`, the simulator and `LargeWritesIT`
are unchanged, so nothing is loosened. The planted bug `apply-slice-twice` no longer compiled, and its context was renewed.

### One machine, at f3fadab

This commit lets a short queue of queries outlast a stall, for seed 6's failure. It was not run on separate machines.

| seed | run | result |
| --- | --- | --- |
| 5 | 3 nodes on 4 cores, `--faults deafen,mute`, 200 s | passed: 22,461 exact answers |
| 6 | 3 nodes on 4 cores, `--faults deafen`, 200 s | passed: 23,436 exact answers |
| 597384132 | 4 nodes on 4 cores, TLS, disks that fill, every fault, 600 s | passed all 21 checks: 70,382 exact answers, 21 undecided. **6 writes to cold nodes got their 503 after more than 5 s, and up to 6.7 s**, in seconds 5 to 11 |
| 1-100,000 | the simulation, with 5,000 crowd seeds | all passed: 9,549,159 answers equal to a scan |
| 0-99,999 | storms | all passed |
| -200 to 200 | the nine planted bugs | [all were caught](planted-bugs.md) |

### Separate machines, at d626e22

This commit sends a backed-up node's queries to prompt peers, for the upgrade's failure. Seed 166242859 had the load,
faults and duties of 22e36e8's run, and passed: 177,477,562 readings read back, 903,769 exact answers, none undecided.
It split 18 tiles, made 315 moves and relayed 81,368 rounds. No node failed a request for another's fault, and no write
was refused for the full disk, so `full-disks-refuse-writes` was not tried.

| what | result |
| --- | --- |
| the rollback | It came at second 372 and not 342, since its script twice found the status not whole and skipped it. So the member restarted at 386, and was catching up when the drain began. It was excused for the same 47 s |
| backups | Two met a fault and broke. The third, of 5.6 GB, was restored and read back |
| the power loss of all | **Queries failed for 8 s from the restart, and writes for 17 s. 24 refusals took over 5 s, and up to 5.6 s** |
| the emptied member | It was ready 27 s after its start |
| `/readyz` | All 17 queries after a change to 200 were answered, within 108 ms |

### The rolling upgrade, at d626e22

Seed 260176035 ran again with the same load, timing and duties, on other machines. 93,323,636 readings were read back
and 475,743 answers were exact, but **the run failed `queries-go-on` again**: 65 of the 404,656 that were owed got 429.

| seconds | 429s that count | the three nodes were busy | state |
| --- | --- | --- | --- |
| 19 | 15 | 87, 90 and 91% | all on 0.2.0, before any restart |
| 163-164 | 50, from the second node | about 80, 90 and 92% | all on d626e22. The second had been ready for 19 s. The third had started 14 s before, and gave 19 more, which were excused |

A restarted node also refused 224 requests after more than 5 s, and up to 5.6 s, before it was ready.

These machines were slower: a restarted node was ready after 29 to 40 s, against 10 to 25 s. So the same seed then ran
on them with 22e36e8, as a control. Its refusals were counted from the record, and its answers were not judged.

| upgrade to | machines | 429s that count, on 0.2.0 alone | after the restarts | excused 429s |
| --- | --- | --- | --- | --- |
| 22e36e8 | the earlier ones | 0 | 678 | 138 |
| 22e36e8 | these | 36 | 62 | 97 |
| d626e22 | these | 15 | 50 | 19 |

**One run of each does not show that the fix helps.** The case that it aims at, one busy node beside two with room,
arose in neither run on these machines. Here two of three nodes were at their limit. The 45 s between restarts left a node
as little as 5 s of being ready before the next one stopped, and it stayed about 90% busy for 40 s or more after its start.

### One machine, at d626e22

The machine's other cores were busy, and the simulation ran at about half its usual speed.

| seed | run | result |
| --- | --- | --- |
| 821504197 | 4 nodes on 4 cores, TLS, disks that fill, every fault, 600 s | **failed `queries-go-on`**: 20 of 48,820 queries got no reply within the client's 8 s. The other 20 checks were kept, with 73,310 exact answers |
| the same | its first fault only, twice each at f3fadab and d626e22 in turn, to look for a regression | **f3fadab failed once in the same way**, with 3 queries. The other three passed, which does not undo the failure |
| 1-70,000 | the simulation, with 3,500 crowd seeds | all passed. Seeds 70,001 to 100,000 were not run, for lack of time |

The twenty were sent 3 to 10 s into the load, to all four nodes, while the first fault, `full-disks`, was on. The median
query took 2.5 s in the load's first second and 5.8 s in the next, before that fault. The client stalled too: in some seconds
it sent 2 queries of its 127. The median was under 50 ms from second 31, with the disks still full. So five cold Java
processes on four cores were short of CPU. The guarantees had called a core for each node and one for the clients
enough, and no longer do.

f3fadab and d626e22 only add tests (`QueryQueueTest`, and a case of `SlownessTest`), so nothing is loosened. They cover the
queue's flag and `isPrompt`, each alone. **No new test shows that `ReplicaChooser` passes a backed-up node's query on.**

**Not repeated at d626e22:** the storms, the planted bugs, and seeds 5 and 6 (last run at f3fadab); seed 881228742, the large
requests and the trials below (22e36e8); and the upgrades of four and seven nodes (334e878).

### Promises that no named check covers

These were tried by hand at 334e878, on three local nodes of 512 MiB.

| promise | trial | result |
| --- | --- | --- |
| Folders and backups of 0.2.0 open unchanged. | 200,000 readings, by both ways | the same count and sum |
| A 413 says how many rows the node takes. | 332,535 rows, then 332,534 | 413 naming 332,534, with nothing stored; then 200 |
| Large writes do not exhaust small heaps. | 12 of that size, through all nodes at once | all got 200, and the totals were exact |
| Slow clients cannot cut a node off. | 2,000 that never read | it kept its peers, served 100 of 100 requests, and closed all but 285 connections |
| `buffer-bytes` bounds a node's share. | 16 MiB, with folding paused | 429 named the buffer, and the count was exact. **The gauge peaked at 18.5 MiB** |
| A series of thousands of windows is exact. | 9,998 overlapping, unaligned windows | all equal to a scan |
| `ingest kafka` refuses `ssl.` or `sasl.` keys without a protocol, and names unknown keys. | three files, two with a byte-order mark | as documented |
| `bench` refuses a stopped cluster's folder; `memory` and `cores` are read from lines that end in CR. | once each | as documented |
| A lost file is a missing file. | a member's log deleted under it, then a write, a kill and a start | exact. **The status showed nothing of it while the node ran** |
| `/readyz` means that the node can serve. | polled on the separate machines, with a query after each change to 200 | all 16 were answered, within 102 ms |

### Seed 83958

334e878 changed the simulator after this seed had failed, and the change is sound. Replayed with the old
`DiskLoss`, n2 loses its ledger log at 1.55 s and is to run on until 3.23 s. Harming n6 on the same machine
then overwrites that time. At 2.95 s the status looks whole, so n1, on another machine, loses its log too.
That is two of the ledger's three disks before the first is repaired. The run fails `HEALS`, with a drain that
never ends.

The old code already meant to wait for the restart, and did on a machine with one node. The new one draws the
same random numbers. But the guarantees ended a disk fault when the node was ready and the status healthy,
and by those words the seed was within the promise. They now say that the node must have restarted.

### Other changes to tests

| commit | change | verdict |
| --- | --- | --- |
| 4e34ac7 | The retry budget fell from 50 to 20 a second, after the slow-network drill failed. | It changes the system; the drill's limit and seed stand. The drill gives 135 shares against 90 with 50, which just fails, 124 with 20, and 240 with no budget. |
| 349b93f | `SlowClientsTest` waits until each slow client is accepted; `LargeWritesIT` checks the sum. | Stricter: the wait could end before any client was dropped. With the bound on buffers lifted, all three cases fail. |
| 8ac1915 | `LargeWritesIT` sends more rows, from more sensors. | A harder load. It dropped the check of the sum, which 349b93f put back. |
| 483c629, 1a5006f | `chaos` and negative seeds have a crowd; local nodes have smaller tiles, and relays. | Stricter. No check changes. |
| the others | added tests, and new signatures | Nothing is loosened. |

## Release 0.2.0

856c703 was checked in full. Code then moved out of `Retiler`, so the machines, the simulation and
the storms were run again at 88aebd8.

### Separate machines

Each run had the load and the faults of [0.1.0's](#separate-machines-at-9d207ce), at the same seconds.
The last also paused one node from 97 to 101. What each node owed under each fault was added to the
record from the faults' times, and `chaos check` judged that too. Nothing was owed between the power
loss of all and second 305, nor by a node from its own fault until the next one.

| commit | seed | readings read back | exact, undecided | result |
| --- | --- | --- | --- | --- |
| 1ca60bc | 238347618 | 136,426,607 | 688,103, 0 | passed; **one founder gave 2 writes 503 at second 15** |
| 856c703 | 694840344 | 136,042,927 | 690,621, 0 | passed; the backup of second 171 broke during the one-way partition, as it may |
| 88aebd8 | 917834673 | 137,167,498 | 693,184, 0 | passed |

The join, the full disk, the emptied disk and the drain no longer cost the other nodes a refusal in the
last two runs. **After the power loss of all, writes failed for 10, 16 and 13 s from the restart, and 3,
24 and 17 refusals took just over 5 s.** No node exited by itself. In each run the last backup was
restored and read back.

### One machine, on four cores

| commit | seed | run | result |
| --- | --- | --- | --- |
| f313d23 | 279652434 | 4 nodes, `brimming-disk`, beside a build | **failed `writes-go-on`**: 244 writes got 429 for the full disk, though three others had room |
| 856c703 | the same | the same, alone | passed; **about 12% of the write attempts failed, all in the first 15 s**, and none for the disk |
| 856c703 | 469922360 | 3 nodes and a join, every fault but `drain`, 420 s | passed all 21 checks: 47,479 exact answers, 24 undecided |
| 88aebd8 | 426311735 | 4 nodes, TLS, drains, joins, full and old disks, 240 s | passed: 31,118 exact answers. **Writes failed on all nodes in most of the first 46 s, and a 503 took 7.9 s**, with five cold nodes and a kill |

The failure was found by a new check (94bd495), which forbids a write to blame a full disk while
three other machines have room. A split had been planned 0.6 s before the disk filled, and `FullDisks`
took a planned tile for one with nowhere to go. 9663b8d fixed it. A seed does not fix that timing, so
`FullDiskTest` stages it (ab17562); two of its four cases fail without the fix. Two full replicas of
one planned tile still refuse writes (by reading; not run), so the promise is for one full disk.

### Seeded runs

| commit | run | failed |
| --- | --- | --- |
| 1ca60bc | the simulation, seeds 1 to 20,000 | none |
| 856c703 | the simulation, seeds 1 to 100,000: 8,627,238 answers equal to a scan, 11,421 not scanned | none |
| 856c703 | storms 0 to 99,999, and 10,000 turnovers | none |
| 856c703 | `CrowdDrills.crowdWithFaults`, seeds 1 to 500, which divided 1,528 hot tiles | none |
| 856c703 | the eight planted bugs, 300 seeds each | all were caught, each by 27 seeds or more |
| 88aebd8 | the simulation, seeds 1 to 100,000, with every count the same | none |
| 88aebd8 | storms 200,000 to 299,999 | none |

The main sweep divides a hot tile in only 2 of its 100,000 seeds, hence the drill.

### Promises that no named check covers

| promise | trial at 88aebd8 | result |
| --- | --- | --- |
| `/readyz` means that the node can serve. | it was polled through the run on separate machines, with a query after each change to 200 | all 9 returns were answered, within 221 ms; an emptied node took about 39 s |
| A rehearsal stores nothing. | every listing of that run | only the clients' datasets |
| The API's rounding, formats, times, boxes and limits | 33 cases on three local nodes | as documented |

The trials of 0.1.0 with damaged files under a running node, several nodes on a machine and paused
merging were not repeated by hand, and what was not tried then was not tried now.

### Seed 86069 and the storm's change

80bb2ce changed the storm after a seed had failed, and [its reason](groups-that-are-over.md) holds.

| experiment | result |
| --- | --- |
| the seed, on the consensus code and storm of 00ccec4 | fails. At 5.25 s the emptied n4 counts as recovered while it knows no members, and at 7.8 s n2 is rolled back |
| the same, but n4 stores the members at 5.25 s, with no draw from the seed | the trace is the same until n4's answer at 7.84 s names the newer members; the run passes |
| `OldLedgerTest`, with a `Witness` that stores nothing | all 5 cases fail, 4 of them with a cut that goes back |
| the same, with one that stores but does not hold back readiness | 1 case fails |

The storm no longer harms a second disk before the first has stored the members. That is fewer
histories, but a real node is not ready by then, so none of them is promised. The storm's hosts only
imitate `Witness`; the class itself is tested by `OldLedgerTest`.

### Other changes to tests

| commit | change | verdict |
| --- | --- | --- |
| 6a5633a | Storms may no longer end waiting, and the simulation harms disks before every founder was up. | Stricter. |
| 8ade9f8 | The slow-network drill loses slices too, and its limit rose from 1.3 to 1.5 times the shares. | Stricter in effect. The old drill gives 1.02 with or without the retry budget; the new one 1.38 with and 2.03 without. |
| f3198b6 | A test of thick slabs asks for another box. | The old box would now just fail, with 630 rows scanned against a limit of 626. The new one fails without thick slabs. It tests cost, not faults. |
| bbf0adb, f95ba4a | `WriteWindowTest` follows the new window. | Not comparable: it expects a half where it expected a sixteenth, as the design changed. It tests no fault. |
| 15acc43, 0e62728 | `bench` bounds its connections, and times a write out from its sending. | More patient with writes. No check of an answer changes. |
| the others | added tests, and new signatures | Nothing is loosened. |

## Release 0.1.0

### Separate machines, at 9d207ce

Seed 886097023 passed every check of the answers. It had four virtual machines of four cores, TLS, 400,000 readings and 2,000 queries a second
for 365 s, with splits, moves and retention throughout. It was run once. It read back 131,200,416
readings; 686,925 answers were exact, and 20 undecided.

| second | fault | what clients saw from the other nodes |
| --- | --- | --- |
| 15 | a join | **429 for about 3,400 write attempts in 5 s**; acknowledgements fell below half for 2 s |
| 45-60 | one node cut off both ways | nothing; that node refused within 3.56 s |
| 75-95, 105-125 | 3% packet loss; a disk of 50 operations a second | nothing |
| 130-215 | clocks 90 s fast and slow | nothing |
| 140-148 | a follower's power loss | nothing; that node gave writes 429 for 10 s after its return |
| 171-240, 341 | two backups | both ended whole; the second was restored and read back |
| 198-210 | one node cut off one way | nothing; that node refused within 3.57 s |
| 228-243 | the leader's disk full | no write was acknowledged for 6 s; 429 named the disk, and queries went on |
| 262-267 | power loss of all | **queries failed for 10 s after the restart, and writes for 14 s; 323 of the 503s took 5 to 5.8 s** |
| 305-309 | the leader's power loss, and an emptied disk | **429 for 19 writes** |
| 335 | a drain | **429 for 122 writes** |

No node exited by itself. At the end every tile had three healthy copies.

### One machine

| commit | seed | cores | result |
| --- | --- | --- | --- |
| 018af94 | 769162019 | 6, shared; 4 nodes and TLS | **failed**: 111 of 705 refusals were late; see [late refusals](late-refusals.md) |
| 018af94 | 303534938 | 4, shared | **failed**: 2 of 6,767 queries got 429 with no fault in force. It ended early and read nothing back, since the shell that began it sent SIGHUP to a paused node. It was not repeated |
| 9d207ce | 18234450 | 8; disks that fill | passed: 996,528 readings, 23,653 exact answers, 3 undecided |
| 9d207ce | 769162019 | the same 6, less busy | passed: 0 of 752 refusals were late. The load differed too, so this does not isolate the fix |

### Promises that no named check covers

These were tried by hand at 018af94, whose server differs only in a request's deadline.

| promise | trial | result |
| --- | --- | --- |
| A damaged file is a missing file, under a running node too. | 40 bits flipped in each of 8 segments; 7 segments of another node cut to a third | 300 exact answers, none refused; both nodes stayed up and copied their tiles |
| A machine with several nodes is one fault. | six nodes on three declared machines; one machine killed, then emptied | every tile spanned three machines; 180 exact answers, and a write went through at once |
| Merge lag never changes an answer. | slicing, then folding, paused on every node | 40 exact answers |
| Rounding, equal readings across formats, the formula guard, wrapped longitudes, foreign origins, and the limits on times, values, bodies, series and grids | one request each | as documented |

Not tried here: a failed fsync, zones, `recover` and `--absent`, Kafka, the Java client, token rights,
and the limits on connections, slow clients and datasets. That an acknowledged reading is on two
disks is shown only by its surviving the faults.

### Changes to tests and checks

| commit | change | verdict |
| --- | --- | --- |
| 402a2f1 | The simulation's cut-off check excuses a call during which a host was added. | Sound, since the new host is reachable. It is a little wider than needed: it excuses the call even if that host is blocked too. |
| eedfa6f | A test of `Salvage` was deleted. | Sound: the code went with it. The new tests allow 3.5 s for an election after many lost leaders, which is now a request's whole time. |
| b197b7a | `HaltIT` no longer allows a stop. | Stricter. |
| 2395901, 03d682c, bf4597b, 0aa1a82 | added tests and seeds | Nothing is loosened. |
| 25a94c7, 2ae1e62 | moved code; a stopped feed stops retrying | No check changes. |
| 9d207ce | The server's deadline fell to 3.5 s. | It changes the system and not the test. It adds room, and does not bound the delay. |

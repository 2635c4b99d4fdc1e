# Coming back under load, checked for 0.4.1

## The problem

`chaos` seed 331 [had never passed](checking-one-cluster.md), and no rolling upgrade of three busy machines had [kept `queries-go-on`](final-check.md).
Their faults had come from outside, by no script in the project. The scripts on restarts had never run at full size.

Each run below was made once, on one machine of 32 cores. Three nodes had four cores each, and the client four more. Other work filled the other 16 cores, and shared the caches and the disk.
Loopback costs less than the tunnel of the earlier machines, which took about a core of each, so **these runs do not show that those machines would pass**. No change to the server was aimed at these two runs.

## Seed 331: passed

`known-issues/faults-at-full-load.py` has the recorded load, memory and times. It gives the duties to `chaos check`: a node owes service except from its fault until `/readyz` gives 200, and a pair from 30 s after its restart at the latest.
A power loss is SIGKILL and the loss of the page cache, but keeps unsynced writes. It takes no backup. The clients now [warm up first](bugs/cold-clients-fail-a-heavy-run.md).

| second | what | seen |
| --- | --- | --- |
| 39-54 | the leader is cut off | it answered none of 1,744 requests, and refused each in time. Ready 0.3 s after the healing |
| 89 | it loses power, for 85 s | ready 36.5 s after its start |
| 126 | a second loses power, and starts 2 s later | the third was ready after 11 s, and the restarted one after 26 |
| 244 | all lose power, and start 3 s later | ready after 41 s. **Before that, 122 refusals took over 5 s, up to 7.8, and 483 requests got no reply after as long** |

None of 433,973 owed queries failed, and no owed write. None of 106,907,253 readings was lost; 466,860 answers were exact, 3 undecided and none wrong.

A second run, at 557edaee, was ready in time after each fault: the pair after 23 s, the node that had been away after 49, and all after 41. It was stopped during the check of its record, so it has **no verdict**.

## A rolling upgrade from 0.4.0: passed

`known-issues/upgrade-under-load.py --from=...` has the seed and the load of the earlier upgrades, and their 45 s between restarts. The nodes were ready after 17, 19 and 20 s.
None of 454,734 owed queries failed, and no owed write. The slowest answer took 336 ms. None of 94,343,918 readings was lost, and all 465,088 answers were exact.

## The drills: missed

One run of `bench` at 6b55b54c, with 19 minutes of history and the default memory. It had nine minutes, which ended before the third emptied node, the pair's drill and the check of its answers.

| drill | seen | target |
| --- | --- | --- |
| `power-loss` | queries failed for 23.3 s after the restart, and writes for 36.2. The load generator was late | 15 s |
| `rolling-restart` | nothing refused; ready after 23 to 26 s; p99 59 ms, the worst 404 | 200 ms |
| `empty` | nothing refused; ready after 64 and 67 s, with nearly 10 GB | 46 s |

After the power loss the JVMs took 2 s, the stand-in 5 and the election 2. Then all 12 cores were full, and a search took 3.8 ms in place of 0.3.
The writes' last 13 s were 429s for the clients' backlog, while 650,000 rows a second or more were stored. That is [the floor found before](coming-back.md#a-power-loss). An emptied node needs about 50 s at the pace of copies alone.
Nothing collapsed, and nothing was tried against these: each needs faster code. They stay in the README's known issues.

## The runs of `refusals-amid-faults`: one failed

They ran side by side: the first on 11 cores, and the others in turn on 5, clients included.

| seed | result |
| --- | --- |
| 331, on four nodes | **No verdict:** it ran out of time after its last fault. By a count of its record, no owed query that was sent failed, and 21 owed writes got 429. Held-back queries were not judged |
| 7 | passed: none of 1,858 owed queries failed |
| 12 | **broke `queries-go-on`:** 6 of 7,749. The four that were listed began in seconds 13 to 15, on cold nodes as the first drain began. 17 owed writes failed. The cause was not traced |

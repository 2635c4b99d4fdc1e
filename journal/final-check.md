# The final check

The promises of the design, the API, the README and the docs were listed and compared with the named
checks of `gridfold chaos`, by a reader who wrote none of the code. No run gave a wrong or stale
answer, or lost a reading. The misses are all in availability.

## Separate machines, at 9d207ce

Seed 886097023 passed every check of the answers. It had four virtual machines of four cores, TLS, 400,000 readings and 2,000 queries a second
for 365 s, with splits, moves and retention throughout. It was run once. The counts are in
[the guarantees](../docs/guarantees.md#on-separate-machines).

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

## One machine

| commit | seed | cores | result |
| --- | --- | --- | --- |
| 018af94 | 769162019 | 6, shared; 4 nodes and TLS | **failed**: 111 of 705 refusals were late; see [late refusals](late-refusals.md) |
| 018af94 | 303534938 | 4, shared | **failed**: 2 of 6,767 queries got 429 with no fault in force. It ended early and read nothing back, since the shell that began it sent SIGHUP to a paused node. It was not repeated |
| 9d207ce | 18234450 | 8; disks that fill | passed: 996,528 readings, 23,653 exact answers, 3 undecided |
| 9d207ce | 769162019 | the same 6, less busy | passed: 0 of 752 refusals were late. The load differed too, so this does not isolate the fix |

## Promises that no named check covers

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

## Changes to tests and checks

| commit | change | verdict |
| --- | --- | --- |
| 402a2f1 | The simulation's cut-off check excuses a call during which a host was added. | Sound, since the new host is reachable. It is a little wider than needed: it excuses the call even if that host is blocked too. |
| eedfa6f | A test of `Salvage` was deleted. | Sound: the code went with it. The new tests allow 3.5 s for an election after many lost leaders, which is now a request's whole time. |
| b197b7a | `HaltIT` no longer allows a stop. | Stricter. |
| 2395901, 03d682c, bf4597b, 0aa1a82 | added tests and seeds | Nothing is loosened. |
| 25a94c7, 2ae1e62 | moved code; a stopped feed stops retrying | No check changes. |
| 9d207ce | The server's deadline fell to 3.5 s. | It changes the system and not the test. It adds room, and does not bound the delay. |

# An idle node

**The problem.** A study of 0.4.1 found 37 ms of CPU a second for each of 40 idle nodes of 512m, in their first minute, and 25 with the quick compiler alone. The target is 10.

**The cause.** No task was dear. The main loop woke 61 times a second for a dozen timers that had drifted apart, and each wake-up took about 170 µs, probably for its cold caches.

Two clusters of 16 such nodes ran side by side on three cores of a busy machine, with one reading stored. Figures are ms a second from `/proc`, five and eight minutes after the start.

| | before (12879983) | now |
| --- | --- | --- |
| the mean node | 17.2; 16.0 | 11.4; 10.6 |
| the median node, which holds no tile | 13.9; 10.0 | 8.0; 6.7 |
| the leader | 46; 51 | 38; 40 |
| the main loop, and its wake-ups | 10.9 and 63 | 7.7 and 32 |
| the collector | 1.5 | 0.4 |
| background threads | 1.3 | 0.3 |
| disk calls | 1.1 | 0.7 |

Each of the last four rows has its own change:

- **Periodic tasks fall on multiples of their period,** counted from the loop's start, and the periods are multiples of 100 ms. Time-outs are not moved, so failover is as quick. The simulation's loops do not align.
- **The collection every 20 s is skipped** while no file is mapped, since it is only there to free mappings.
- **A round of scrubbing begins once a second at most.** The first measurements had no dataset, and missed this: a node with one tile of one row took 27 ms where the others took 7.5. It now takes 12.
- **The identity file is compared as bytes,** and not listed and decoded each second.

**What is left.** The profile is flat: heartbeats 10%, `Tiles.tick` 8%, the disk's free room 4%, the folder's lock 3%. Getting to 3 ms would take ticks that stop while nothing is awake, and rarer messages.
From 41 nodes on, heartbeats come every 500 ms and not every 200, which was not measured. A node with much data also scrubs without a pause, which was not measured either.

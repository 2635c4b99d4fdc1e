# The load drills on 0.4.1

Three nodes of four cores shared one machine, under 400,000 readings and 2,000 queries a second, with ten minutes stored. The other cores were busy,
so a search took 170 to 1,000 µs. Times are in ms. The first run was before the fixes for [merge lag](bugs/merge-lag-refuses-queries.md)
and [large queries](bugs/large-query-searched-three-times.md). The next two were stopped before their answers were checked.

| run | drill | queries missed | |
| --- | --- | --- | --- |
| 1 | `kill`, `pause`, `slow`, `full-disk` | none | the worst took 320 on the node that had returned, and 242 on another that had just restarted. 1,853 answers were exact |
| 2 | `backlog` | none | 12 million rows unfolded; p99 18, the worst 96. It was not run on this machine without the fix |
| 2 | `outage` | none | level after 150 s, at p99 253. Two nodes made a full collection of 150 |
| 2 | `crowd`, `one-district` | none | p99 19 to 38, the worst 156 |
| 3 | `kill`, `pause`, `slow`, `full-disk` | none | the worst took 655 on the node that had returned, and 164 on the others |
| 3 | `feed-flood` at 4.8 million | none | 1.76 million stored, at p99 746 |
| 3 | `outage` straight after that | 716 | **the median was 0.9 to 4.4 s, and the feed fell to 400,000 a second.** It had not recovered when the run was stopped after a minute. [Traced later](bugs/outage-after-a-flood.md) |
| 4 | `backlog` | none | 12 million rows unfolded; p99 21, the worst 93 |
| 4 | `crowd`, `one-district` | none | p99 14 to 45, the worst 193. All 80 checked answers of the run were exact |

## The open scripts, at 63eb7a20

Each ran once, on 16 cores of their own unless it says otherwise. The machine's other cores were busy. No node crashed. [The outage after a flood](bugs/outage-after-a-flood.md) has its own page, with six runs.

| run | seen |
| --- | --- |
| `large-requests-refused` | **It held.** No write of 300,000 rows was refused, but they come one each 3 s, so several at once were not tried. Beside 10,000 queries a second, all 22 huge series were answered, within 2,820 ms, and no query was missed. All 134 checked answers were exact. One run does not close it |
| `feed-outgrows-memory` | **No verdict.** It held 2 million readings a second for 245 s of its 330, with no query missed, at p99 48 and 37. It was then stopped, with 44 GB on the disk. The hot index was not yet full and the page cache was not limited, so the shortage that the script is about never came. It checks no answers |
| 100 nodes of `512m` at a quarter of the load: `--preload 2m --warm-up 10s --duration 60s --seed 5` | The first 20 s of queries collapsed: 2,710 were missed, and the warm-up had 9,157 refused writes. The feed was level after 30 s. The timed minute then missed and refused nothing, at p99 159. 0.4.0 did much the same on 20 cores. It was stopped before its report, so **no answer was seen checked**. Larger boxes were not tried, and `many-cold-nodes` stays open |
| the same again | 2,178 queries were missed in the first 20 s, and 9,037 writes refused in the warm-up. The timed minute missed and refused nothing, at p99 108. Of its checked answers 256 were exact, 53 within bounds and none wrong. The load generator was late in both runs |

## The node that returns

During the `outage`, the client loops waited for a core up to five times as long as they ran, behind adding and folding, which have a higher priority in the kernel.
A node that catches up does the same work. So run 3 repeated `pause` with the loops' priority changed from outside:

| the loops' nice value | the worst query of each returning node |
| --- | --- |
| 5, as built | 397, 383, 212 |
| 2 | 191, 145, 307 |
| 0 | 83, 96, 104 |

The machine also grew quieter from row to row, from about 800 µs a search to 300. Nothing was changed: the priority protects the feed from a flood of queries, which was not measured.
A value of 2 did not end the collapse after the flood.

## Runs on crowded cores

Writes of 300,000 rows to nodes of `1g`, one each 3 s, were all taken at once. A `backlog` at a tenth of the load got half a core in all, and missed 10,057 queries
without building a backlog. None of its 2,987 checked answers was wrong.

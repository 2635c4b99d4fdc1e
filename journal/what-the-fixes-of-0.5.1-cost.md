# What the fixes of 0.5.1 cost

Each file in [bugs](bugs) has its own fix's cost. These runs time them together, on three nodes at the brief's load, with four minutes stored. They alternated, and each was timed for 30 s.

| | acknowledgements' p99, ms | queries' p99, ms | cores |
| --- | --- | --- | --- |
| 0.5.0 (2af1019c) | 39.2; 38.7 | 11.8; 10.9 | 2.62; 2.55 |
| the first fixes (6f57301f) | 45.8; 42.5; 42.2 | 14.7; 11.3; 11.3 | 3.16; 2.53; 2.60 |

A third run of 0.5.0 timed out, which is not explained.

After the second fixes, the runs of either release differed more than the releases did. None refused a request or gave a wrong answer.

    bin/gridfold bench --cores=0-3,4-7,8-11 --load-cores=12-19 --preload=3m --warm-up=30s --duration=30s

| | acknowledgements' p99, ms | queries' p99, ms | the slowest query | cores |
| --- | --- | --- | --- | --- |
| 0.5.0 | 41; 78; 62 | 16.3; 16.0; 14.0 | 77; 81; 61 | 2.63; 3.70; 3.11 |
| the second fixes (6ca616c4) | 55; 51; 74 | 15.9; 15.0; 12.0 | 61; 154; 46 | 3.67; 2.55; 3.15 |

The release's server, by the same command, took **5 to 11% more CPU** in each pair of runs, and its latencies were alike. None refused a request or gave a wrong answer.

| | acknowledgements' p99, ms | queries' p99, ms | the slowest query | cores |
| --- | --- | --- | --- | --- |
| 0.5.0 | 62; 42; 47 | 14.5; 12.0; 8.8 | 94; 106; 37 | 2.70; 2.46; 2.35 |
| 0.5.1 (8b75d7f3) | 40; 42; 39 | 14.1; 10.5; 10.4 | 104; 56; 66 | 2.84; 2.73; 2.55 |

## In overload

At four times the load for the cores, both releases collapse. **0.5.1 answers more queries, and stores about a third fewer rows.** The generator was late in nearly every run, so the figures are rough.

    bin/gridfold bench --cores=0-1,2-3,4-5 --load-cores=12-19 --memory=6g --scale=2 --preload=0s --warm-up=45s --duration=20s --seed=7

| | queries answered, of 4,000 a second | thousand rows stored, of 800 a second |
| --- | --- | --- |
| 0.5.0; a third run gave no figures in time | 123; 450 | 838; 1,040 |
| 07ccea4e | 1,510; 1,130; 913 | 501; 404; 794 |
| 0.5.0, two clusters side by side; two more gave no figures in time | 148, 133; 166, 302 | 614, 593; 705, 1,040 |
| 29ed7b17, likewise; one more gave none | 7; 560, 757; 2,410, 1,240 | 440; 480, 535; 504, 530 |

No checked answer was wrong. **In the third run of 07ccea4e, one node's port refused connections at the end,** so that node had probably exited. Its log was not kept.
Nine further whole runs of 0.5.1, and seven that were cut short, kept their logs. No node ended in them.

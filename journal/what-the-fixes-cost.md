# What the fixes of 0.4.1 cost

Each file in [bugs](bugs) has its own fix's cost. This is their sum on the main job: 400,000 readings and 2,000 queries a second on three nodes.

The two builds ran alternately, three times each, on a 32-core AMD EPYC VM that ran nothing else. About 26 answers of each run were checked, and none was wrong. No query was missed.

    bin/gridfold bench --seed 270108 --cores 0-3,4-7,8-11 --load-cores 12-19 --memory 8g --queries 2000 \
      --preload 3m --warm-up 15s --duration 30s --check 10

| figure | 39f586e | dad7de96 |
| --- | --- | --- |
| query p99, ms | 9.4, 7.7, 9.0 | 8.8, 7.9, 8.9 |
| the worst query | 34, 26, 33 | 26, 34, 62 |
| acknowledgement p99 | 25, 21, 23 | 23, 22, 24 |
| the longest stall of writes | 35, 40, 29 | 46, 48, 42 |
| cores | 4.1, 3.8, 4.0 | 4.0, 3.9, 4.2 |
| bulk load, million readings a second | 2.4, 2.6, 2.7 | 2.7, 2.7, 2.7 |

Only the longest stall differs by more than the runs do, by about 10 ms.
Later commits were timed in the same way, with no query missed and no answer wrong:

| figure | 39f586e | 63eb7a20 | 39f586e | 5bad936a | 39f586e | f8430967 |
| --- | --- | --- | --- | --- | --- | --- |
| query p99, ms | 8.1, 7.8, 7.3 | 7.9, 7.8, 8.5 | 9.6, 7.8, 7.7 | 9.3, 8.4, 36 | 8.6, 6.7, 12.4 | 10.3, 9.4, 10.8 |
| the worst query | 69, 28, 34 | 31, 36, 37 | 37, 27, 42 | 36, 32, 94 | 31, 31, 51 | 35, 38, 37 |
| acknowledgement p99 | 23, 21, 20 | 25, 21, 27 | 26, 21, 23 | 24, 25, 83 | 23, 18, 31 | 26, 23, 25 |
| the longest stall of writes | 41, 38, 29 | 56, 31, 59 | 46, 31, 54 | 43, 77, 157 | 35, 34, 63 | 33, 36, 42 |
| cores | 3.8, 3.9, 3.5 | 3.9, 3.9, 4.0 | 4.4, 3.9, 3.6 | 4.3, 3.9, 4.8 | 4.2, 3.5, 4.6 | 4.3, 4.4, 4.3 |
| bulk load | 2.6, 2.7, 2.8 | 2.7, 2.8, 2.7 | 2.6, 2.6, 3.0 | 2.4, 2.5, 2.0 | 2.5, 2.5, 2.3 | 2.5, 2.8, 2.1 |

In the last run of 5bad936a, the VM's cores waited 315 s for their host. Its other two bulk loads may be 7% slower. The medians of f8430967 lie within the range of 39f586e's runs, though its p99 is 10.3 ms against 8.6.

These runs are short, and hold three minutes of readings where the windows are ten.
The highest rates were not searched for.

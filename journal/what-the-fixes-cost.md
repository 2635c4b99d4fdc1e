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

Only the longest stall differs by more than the runs do, by about 10 ms. These runs are short, and hold three minutes of readings where the windows are ten.
The highest rates were not searched for.

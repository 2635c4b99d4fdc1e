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

# What the fixes of 0.5.1 cost

Each file in [bugs](bugs) has its own fix's cost. These runs time them together, on three nodes at the brief's load, with four minutes stored. They alternated, and each was timed for 30 s.

| | acknowledgements' p99, ms | queries' p99, ms | cores |
| --- | --- | --- | --- |
| 0.5.0 (2af1019c) | 39.2; 38.7 | 11.8; 10.9 | 2.62; 2.55 |
| the first fixes (6f57301f) | 45.8; 42.5; 42.2 | 14.7; 11.3; 11.3 | 3.16; 2.53; 2.60 |

A third run of 0.5.0 timed out, which is not explained.

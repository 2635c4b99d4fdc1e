# Four times the load

The target for the new store is 4 x Kestrel on three nodes of four cores and 16 GiB. 0.4.1 holds 1.5 x. **4 x is not held.**

Each run had a machine to itself (32 cores of an AMD EPYC, one disk for all three nodes), with all but 52 GiB of its memory taken by a ballast:

```sh
bin/gridfold bench --cores 0-3,4-7,8-11 --load-cores 12-23 --memory 13g --retention 21m --seed SEED ...
```

## Exploring

These are single runs, with async-profiler on one node for under a minute. None reached its check of the answers.

| run | commit | options | result |
| --- | --- | --- | --- |
| A | a draft of 45d24c34 | `--scale 4`, seed 731102 | The preload took 1.55 million rows a second on 9.8 cores, less than the feed makes. Twelve fronts did not fit their share of the heap, so slabs ended early and were dissolved |
| B | 49917f0a, with more heap for the fronts | `--scale 4 --preload 6m --warm-up 30s --duration 7m`, seed 731201 | Preload at 3.2 million on 9.3 cores. It collapsed as the 8,000 queries a second began, and had not recovered seven minutes later |
| C | 55f7b19d | `--scale 3 --preload 690s --queries 1500,6000,6000 --warm-up 10s --duration 30s`, seed 731301 | Preload at 2.9 million on 7.4 cores. The first 10 s of 1,500 queries a second had p99 4.3 s. The next step had p99 41 ms, but acknowledgements at p99 594 ms and 25 refusals. Time ran out in the step of 6,000, on 7.1 cores |

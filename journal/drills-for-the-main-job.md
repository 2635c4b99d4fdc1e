# Drills for the main job

## The problem

The main job is judged by the highest multiple of Kestrel's load that is held, by a storm of late readings, and by 800 uneven datasets.
`bench` could drive none of them. Its steps ignored acknowledgements and single refusals, a long run filled the disk, and one bad minute
vanished among thirty. The storm and the datasets had been measured only with a driver outside the project.

## What was chosen

The rivals were rejected by reasoning, and none was built.

| part | chosen | rejected |
| --- | --- | --- |
| retention | one that could touch a write or a window is refused, so the oracle stays exact | an oracle that knows horizons: replies do not give theirs, so answers would only be bounded |
| highest multiple | bisection of a list, each scale on a new cluster | adding cars to a running cluster: memory is the limit, and that shows only once 19 minutes of them are stored |
| the storm's cars | other cars, a fifth as many, in the three largest cities | silencing a fifth of the fleet first: the history and the feed would be 0.8 x. The cost is that those cities end about 1.45 times as dense as usual |
| its order | requests of whole cars, shuffled as they are formatted, so the oracle needs no inverse of the shuffle | a permutation of all slots |
| its pace | due within a minute, with at most 1,024 open on connections of their own | no limit: 100,000 requests that retry each second would measure the generator |
| datasets | a fleet for each, under one thread and a priority queue | ranges of one fleet: each dataset's rows would come in one burst every 5 s |

Three older habits changed. `--search` now also needs quick acknowledgements and no refusal, so its rates may be lower than earlier ones.
Repeats come from about the last minute of a feed, since a small dataset's last 8,192 requests reach back past any retention.
A retried write is in doubt from its first attempt that failed with something other than 429, and no longer from its very first.

## 0.4.1

The figures and commands are in [the benchmarks](figures-of-0.4.1.md#a-storm-and-many-datasets); the tool was that of 48e4aa6e. In each minute of the storm:

| seed | query p99, ms | queries failed | attempts at live writes that failed |
| --- | --- | --- | --- |
| 360102 | 1,510, 1,200, then time-outs | 0, 0, 69,200, 104,000, 115,000, 120,000, 120,000, 71,200 | 108,000, 96,900, 58,400, 41,000, 29,500, 21,700, 14,400, 2,070 |
| 360103 | 1,510, then time-outs | 1, 1,510, 75,600, 97,600, 102,000, 99,100, 115,000, 58,600 | 87,200, 65,800, 56,000, 27,100, 2,760, 7,160, 20,600, 21,400 |

The generator took 1.3 cores, and its send delay had a p99 of 2 ms. This storm is much harder than the other driver's, which had 7% and 26% refused and all stored
after 255 and 270 s. The number of open requests, the cities and the cars may all differ; which of them matters was not measured. Compare builds only within one driver.

The run with seed 360101 was cut off at 15 minutes, and its output lost. The others took 12 and 12.6. The likely cause is that a machine's first run
is slow to start: the first with 800 datasets took about 195 s longer than the next two, apart from its preload. The highest multiple was not measured again, for lack of machine time.

## The tool's own limits

- **The oracle's search was not bounded.** This was the first guess at that lost run. With few open choices among very many doubtful requests, one answer took 16 s for
  5,000 requests and 44 s for 10,000. It now stops at 50 million additions, and reports `within bounds`.
- **The oracle's scan is cheap enough.** For made-up receipts of 130 minutes at 4 x, 104 answers took 256 s of CPU in a heap of 1 GiB.
- **The generator sends 4 x on 1.25 cores,** with a send delay of 0.5 ms at p99. That was 15 s against a sink, on four cores that the two shared.
- **Neither run of 30 minutes at 4 x was clean.** Both shared those cores with the sink and other jobs, on a machine whose load average was over 30. Both sent the whole feed and ended their check.

| run | minutes held | queries timed out | send delay p99 | check | peak memory |
| --- | --- | --- | --- | --- | --- |
| `--rows 240`, which makes the requests of 125 minutes | 18 of 30 | 2.5% | 2 ms | 120 s | 3.6 GiB |
| the usual 1,000 rows, and a young generation of 768 MiB | 2 of 30 | 24% | 97 ms | 314 s | 1.6 GiB for nine minutes, then **17.7** |

The first run's heap was mostly young garbage, so the launcher now caps that. It was a wrong guess that this would bound the memory: once most queries timed out
for minutes, the old generation grew to 7 GB or more. What it held was not found; requests that wait for a connection are the suspect. So where a store
collapses at 4 x, the generator can take the page cache of nodes on its machine. A long run on a quiet machine is still to be made.

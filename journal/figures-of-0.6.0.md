# The figures of 0.6.0

These are the runs behind the main job in [the benchmarks](../docs/benchmarks.md#the-main-job) of 0.6.0. None is left out. [The runs at 4 x](holding-four-times-the-load.md) have an entry of their own.

Each ran alone on a virtual machine of 32 AMD EPYC cores and 128 GiB. Another process held all but 52 GiB of that, so that the page cache was as small as on three machines of 16 GiB.
Latencies are p50/p99/p99.9 in ms. "Wait" is the seconds that the machine's cores waited for the host's. "Answers" are those found exact, and those only within bounds; none was wrong.

```sh
B="bin/gridfold bench --cores 0-3,4-7,8-11 --load-cores 12-23 --memory 13g"
R="--retention 21m --preload 17m --warm-up 20s"

# Commit e818a358, on processor family 25
$B --seed 960101 $R --duration 15s --check 1 --search --drill empty
$B --seed 960102 $R --duration 15s --check 1 --queries 4000 --search --crowd
$B --seed 960103 --draw --scale 2.5 --preload 7m --warm-up 15s --duration 40s --check 3    # and 960104

# Commits 9f9458ca and 97d2c4e3, both under the tool of 97d2c4e3, on processor family 25; 960202 had --preload 7m
$B --launcher CHECKOUT/bin/gridfold --seed 960201 --scale 2.5 --retention 21m --preload 9m --warm-up 15s --duration 40s --check 3    # to 960203
```

The history is the preload plus the time that loading takes.

## Against 0.5.1

9f9458ca (0.5.1) and 97d2c4e3 (0.6.0) ran at 2.5 x on one machine, in this order. **They had 9 to 14 minutes stored, not 19,** since six runs had to fit into 40 minutes.
A rule that was set beforehand chose each pair's preload from the time that was left.

| seed | build | wait | minutes stored | preload, million/s | timed queries | acknowledgements | cores | a search, µs | held | answers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 960201 | 0.5.1 | **185** | 14.4 | 2.67 | 4.3/21.5/44 | 25/46/60 | 5.58 | 324 | yes | 26, 1 |
| | 0.6.0 | 1 | 12.3 | 3.74 | 4.3/18.0/43 | 24/60/176 | 5.18 | 274 | yes | 16, 0 |
| 960202 | 0.5.1 | 1 | 10.1 | 3.28 | 4.0/21.6/54 | 25/**289**/533 | 5.15 | 246 | **no** | 24, 0 |
| | 0.6.0 | 1 | 9.3 | 4.10 | 4.3/20.1/55 | 25/54/123 | 5.09 | 236 | yes | 16, 0 |
| 960203 | 0.5.1 | 1 | 13.6 | 2.98 | 4.2/21.4/54 | 24/47/83 | 5.45 | 298 | yes | 24, 0 |
| | 0.6.0 | 1 | 12.0 | 4.02 | 3.8/12.7/37 | 22/49/194 | 4.21 | 215 | yes | 16, 0 |

Nothing was refused or missed in those 40 s. Before them came the first 15 s of queries, straight after the bulk load:

| seed | build | queries | missed | acknowledgements' p99 | writes refused | cores | held |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 960201 | 0.5.1, on a busy host | 3,210/6,030/6,030 | 3,078 | 4,080 | 2,343 | | no |
| | 0.6.0 | 4.5/20/50 | 0 | 49 | 0 | 5.7 | yes |
| 960202 | 0.5.1 | 5.5/119/178 | 0 | 410 | 18 | 7.8 | no |
| | 0.6.0 | 4.2/27/52 | 0 | **635** | 0 | 5.2 | no |
| 960203 | 0.5.1 | 6.0/272/406 | 0 | 132 | 5 | 7.8 | no |
| | 0.6.0 | 4.4/37/76 | 0 | **264** | 0 | 4.9 | no |

- **The clear gains are the start and the bulk load.** The first queries have a p99 of 20 to 37 ms, against 119 and 272 on a quiet host, and no write is refused. The bulk load is 25 and 35% quicker in the two quiet pairs, and misses its target of 5.5 million a second.
- **The steady load costs a little less, and some of that may be the method.** The p99 is lower in each pair, and the cores by 1 to 23%. But a build that loads sooner has less stored, here by one to two minutes, and the pair that was nearest in that differs least.
- **The tail of the acknowledgements is no better.** It was worse in two timed steps, at p99.9, and in two starts. In those starts no write was acknowledged for 235 and 253 ms. The nodes share one disk, and the cause was not sought.
- A copy takes 11.0 bytes of disk against 10.4, and a reading 25 bytes of memory in both.
- The first run met a busy host, so its collapse is no fair figure of 0.5.1.

The release differs from 97d2c4e3 by e60ce1ed, which changes the pace of scrubbing.

## The other runs

These are single runs of e818a358.

| seed | what | wait | minutes stored | preload, million/s | bytes a copy on disk; a reading in memory | answers |
| --- | --- | --- | --- | --- | --- | --- |
| 960101 | the most queries, and emptied nodes | 2 | 19.3 | 3.41 | 10.7; 24 | 120, 0 |
| 960102 | the crowd | 1 | 19.1 | 3.60 | 10.7; 24 | 60, 0 |
| 960103 | a drawn fleet | 1 | 10.1 | 3.26 | 12.0; 28 | 41, 0 |
| 960104 | a drawn fleet | 1 | 9.9 | 3.39 | 15.3; 39 | 35, 0 |

### The most queries at the feed of 1 x

**Both targets are missed:** 35,600 against 45,000, and in the crowd 12,300 against 15,000. A step lasted 15 s, where the target asks for five minutes.
[0.5.0](figures-of-0.5.0.md#at-the-usual-load) held 33,600 and 10,200 for 10 s, on other days. These machines vary by more than that, so neither is a shown gain.

| fleet | queries a second | latency | acknowledgements' p99 | cores | a search, µs | held |
| --- | --- | --- | --- | --- | --- | --- |
| usual | 2,000 | lost: only the end of the output was kept | 36 | 2.41 | 212 | yes |
| | 2,000, new boxes only | 3.6/9.9/16 | 35 | 2.40 | 253 | yes |
| | 25,800 | 3.6/20/36 | 41 | 7.8 | 163 | yes |
| | 31,100 | 4.0/30/53 | 49 | 8.7 | 159 | yes |
| | 34,100 | 3.9/25/51 | 46 | 8.8 | 146 | yes |
| | **35,600** | 4.5/35/52 | 48 | 9.3 | 154 | yes |
| | 37,400 | 6.4/75/102 | 59 | 10.4 | 185 | no |
| | 44,800 | 10/84/115 | 53 | 11.3 | 189 | no |
| crowd | 4,000 | 4.4/14/41 | 38 | 4.3 | 539 | yes |
| | 4,000, new boxes only | 4.4/13/36 | 39 | 4.1 | 543 | yes |
| | 11,200 | 5.7/28/43 | 42 | 8.6 | 567 | yes |
| | **12,300** | 6.6/47/61 | 43 | 9.7 | 628 | yes |
| | 12,800 | 9.2/100/111 | 49 | 10.7 | 702 | no |
| | 13,400 | 17/129/143 | 56 | 11.0 | 706 | no |

No step missed a query, and those that were not held ended after 2 to 11 s. With 0.5.0 the steps above the limit failed by stalls of 330 to 660 ms, with over a core idle.
Here no query took over 155 ms, and the steps fail at 10.4 cores or more. So the limit is now the cost of a query: about 200 µs of CPU, and 650 in the crowd.

### Drawn fleets at 2.5 x

Each had about **ten minutes stored, not 19,** and 40 s were timed. The seeds were chosen before their fleets were known.

| seed | fleet | the first 15 s: queries' p99; acknowledgements' | timed queries | acknowledgements' p99 | cores | a search, µs | held |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 960103 | rising values with 2 decimals, up to 6 s late, sides x 1.9, windows of 6 to 9 minutes, 41% saved, 0.76% heat maps | 44; 57 | 5.0/35/125 | 52 | 7.9 | 1,150 | yes |
| 960104 | 6 decimals, up to 12 s late, sides x 4.5, windows of 3 to 5 minutes, 39% saved, 0.01% heat maps | **70; 614** | 4.7/18/47 | 44 | 6.1 | 512 | yes |

Heat maps make the first fleet's tail, with a p99 of 222 ms. The second's six decimals take over a third more disk and 60% more memory than the usual fleet's speeds.

### A node on an empty disk

In 960101, each node in turn was killed at 1 x, and started with an empty folder. It answered after 3.4 to 3.5 s, and was ready after 19.5, 20.7 and 20.9.
All three steps were held, with a p99 of 12, no query over 90 ms, and acknowledgements at a p99 of 55 to 70.

## What went wrong in measuring

The first run on the fresh machine took 659 s, where I had counted on about 450. Later runs took as long as planned. Probably the host gives a virtual machine its memory only at the first touch.
That cost the runs of 800 datasets and of further fleets their turn, so **800 datasets were not measured on 0.6.0, and only two fleets of five.**
Before the comparison with 0.5.1, 16 processes touched the memory, which took 26 s.

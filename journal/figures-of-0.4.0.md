# 0.4.0 against 0.3.1 and its targets

These tables stood in [the benchmarks](../docs/benchmarks.md), which describe the load and the machine, until 0.4.1. Latencies are in ms.
Beside 2,000 queries a second, 0.3.1 stored 2.2 million readings a second at most. Offered twice its limit, it stored 80% of that at a query p99 of 326, which is better than 0.4.0 did.

## The usual load

They ran alternately, three times each, on one machine that ran nothing else. Each had its default memory, 13g and 4g,
and 19 minutes of the feed stored. The page cache was not limited; [with a limit](#other-fleets-and-a-crowd), a later build gained less.

| figure | 0.3.1 | 0.4.0 | target | |
| --- | --- | --- | --- | --- |
| queries/s at p99 <= 50, p99.9 <= 200 | 16,100, 10,700, 10,700 | 33,800, 30,800, 34,100 | 3 times | 3.15 times at the medians, and **1.9** for the worst against the best |
| a search at that rate, in µs | 500 to 590 | 188, 207, 199 | a third | **missed**, narrowly |
| query p99 at 2,000/s | 10.9, 12.2, 12 | 9.4, 9.4, 9.1 | 5 | **missed** |
| acknowledgement p99 then | 26, 23, 27 | 19, 29, 19 | 15 | **missed** |
| cores then | 4.9 to 5.3 | 3.6 to 3.7 | 3 | **missed** |
| bulk load, million readings/s | 2.45 | 3.7 | | |
| memory of a node, MiB | 3,630 | 12,000 | | |

```sh
bin/gridfold bench --launcher CHECKOUT/bin/gridfold --seed 270108 --cores 0-3,4-7,8-11 --load-cores 12-23 \
  --warm-up 20s --duration 8s --check 2 --queries 2000 --search    # and --slow-write 25ms for 0.3.1
```

## Other fleets, and a crowd

The same command on later builds, with `--draw` or `--crowd`. Here the three nodes had 47 GiB in all, page cache included, as the target asks. The crowd ran three times, and the others once.
**The target of 3 times is missed on every one.**

| load | queries/s at p99 <= 50: 0.3.1 | 0.4.0 | times | a search at 2,000/s, µs: 0.3.1 | 0.4.0 |
| --- | --- | --- | --- | --- | --- |
| **the usual load** (seed 270136) | 15,400 | 25,700 | **1.7** | 507 | 316 |
| a third of the cars in one district (seed 270121) | 2,560, 3,210, 3,520 | 6,420, 7,030, 6,130 | 2.0 | 2,440 to 2,470 | 1,140 to 1,230 |
| six decimals, rising; boxes 3.9 times as wide (270131) | 5,110 | 9,770 | 1.9 | 1,630 | 753 |
| whole numbers, rising; up to 13 s late; windows of up to 14 minutes (270132) | 11,200 | 11,200 | 1.0 | 777 | 742 |
| boxes 4.6 times as wide; 20% series; 0.8% heat maps (270133) | 2,000 | 2,800, while the host starved it | 1.4 | 3,540 | 1,240 |
| four decimals; up to 13 s late; 0.7% heat maps (270134) | 4,460 | 10,700 | 2.4 | 1,500 | 579 |
| five decimals; boxes 4.4 times as wide (270135) | 4,670 | 11,700 | 2.5 | 1,460 | 708 |

The gain is least where series reach past the hot index, which then holds 17 to 23 minutes. [The journal](past-the-index.md) has the causes.

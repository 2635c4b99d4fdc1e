# Tallies without hashes, and questions by car

## The problem

A study timed 0.5.1 against ClickHouse and DuckDB. Percentiles of a city took 206 ms where DuckDB took 105, and the sensors of 8 km 377 against 107. The sensors of a whole city got 413, and so did the request that the manual recommends to routers: 50,000 roads with sensors.
Each row cost a look-up in a hash table, about 20 ns. The floor is the bytes of two columns, under 1 ns a row. [In overload](the-lane-and-the-gate.md#wrong-guesses) these queries also collapsed.

## What was built

| step | why | what it gained by itself, in ms of CPU |
| --- | --- | --- |
| count values in an array for each bucket, whose range and step adapt | a leaf's values are small numbers on a scale already | percentiles of 20 km: 436 to 59 in the study; 77 here |
| add sensors up by their file's code, and read the ids once for each file | codes are small numbers too, and a bit for each sorts them | sensors of 8 km: 516 to 318 in the study; 379 here |
| [sensors by leaf](sensors-by-leaf.md) | a search unpacked whole cells | a street: 16 to 4.6; 8 km: 379 to 159; 20 km: 2,460 to 1,160 |
| count plain boxes first, and the selected rows only if those pass the limit | the first pass cost as much as the roads without sensors | 60% of the samples of 50,000 roads |
| four strips for a large box | a tile is searched by one thread | not timed alone. It costs CPU at the new edges |
| lease a body's regions in steps | a lock for each token | 9% of those samples |

"Here" means single runs on a machine with two to five times as many threads as cores.

## Overload

The guess was that the second pass should keep its place at the gate, or that there should be one pass. One pass loses the quick 413: a month's tiles can each be under the limit.
By reading, the cause was the third step. Adding up had half as many places in the pool as there are cores, and searches had all the others, so its queue had no bound.
Now a request takes one place in a `LargeReads` of its gateway when it arrives, and keeps it until it is added up. So the refusal comes before any work, and the inner lines stay short. That line knows no tokens, so one client's flood of such queries can refuse another's.

Searches and the tallies that wait at the gateway are claims on one `MemoryQueue`. Their limits add up to it, so a request that fits them never gets 429 from itself. Adding up is still leased from the memory for requests, and gets 429 while writes fill that.

## Questions by car

`sensor=` is one more condition of the walk, which reads each row's id. Slabs and segments hand it only the rows that their index has found, so no short cut had to learn of it. `sensors` is the same tally with six more words an entry. It needs each row's time, which a slab's leaves lack, so it goes by the slower scan and has a lower limit.
`chaos` judges its replies with no new oracle: a row implies three aggregates, which are its totals, its last reading, and nothing after that.

## Figures

The study's harness, with one node of four cores and 8g on a quiet EPYC, alternately. Three other small trials ran on other cores meanwhile. Cells are the mean latency in ms of three runs, and then the median CPU. The peers were not run again: theirs are from a slower Xeon.

| | 08a80a8b | dda4d059 | the peer | target |
| --- | --- | --- | --- | --- |
| percentiles of 20 km | 165, 151, 174; 333 | 19, 17, 20; 54 | 105 | 40 |
| of 1.5 km for a day | 312, 377, 383; 381 | **67, 74, 85**; 140 | 70 | 35 |
| sensors of 500 m | 11, 12, 12; 10 | 3.2, 3.1, 2.9; 3.0 | 15 | |
| of 8 km | 214, 227, 264; 319 | 83, 70, 80; 185 | 107 | 100 |
| of 20 km | 413 | 272, 257, 276; 670 | 675 | 600 |
| of 300 m for a day | 67, 81, 88; 83 | 50, 63, 63; 82 | 25 | |
| 50,000 roads with sensors | 413 | 2,194, 1,773, 1,784; 4,830 | 5,532 | 2,700 |
| one car's ten minutes | 597, 642, 649; 938 | 25, 25, 25; 41 | 5.6 | 100 |
| its day | 667, 744, 740; 710 | **180, 199, 186**; 181 | 21 | 100 |
| a plain street | 0.44, 0.65, 0.70; 0.35 | 0.44, 0.42, 0.40; 0.27 | | |
| the plain mix | 0.78, 0.87, 0.94; 0.69 | 0.76, 0.71, 0.70; 0.61 | | |
| good answers of sensors at twice the capacity | 53, 62, 59% | 99, 93, 97% | | 70% |

Both builds gave the same percentiles and counts of sensors where both answered. The overload trial of percentiles proved nothing: its six clients measure too low a capacity, and both builds answered more than that.
dda4d059 also has other work, and a filter's kernel that boxed a vector and was mended later.

One run had three nodes of four cores and 13g at 1 x with tags, and ten minutes stored. Beside it came 99 requests a second of `sensors` for 1 km over 30 s, and one export of a car's ten minutes. Its answers were not checked, since the run's time was up.

| | |
| --- | --- |
| `sensors`, p50 and p99 | 12 and 168 ms, and none of 6,930 failed |
| a car's ten minutes | **130** and 287 ms |
| 50,000 roads with sensors, twice | **3.3 and 2.9 s**, which is close to the deadline of 3.5 |
| the usual queries meanwhile, p99 and p99.9 | 24 and 75 ms, and none missed. Acknowledgements had a p99 of 59 ms |

## Wrong guesses, and what is left

- **That a busy machine inflated CPU times threefold.** The quiet one gave nearly the same. Both misses were visible early, and were put down to noise.
- **That the boxes of the roads' groups would bound their readings.** They overlap, and added up to over 200 million. Many regions now get one box.
- **That strips are free.** Each may hold every sensor, and a tester got 413 for 60,000 sensors on nodes of 1500m. Only large nodes use them now. For a day's percentiles they seem to double the CPU, so dividing that window by hours should do better. Unpacking the planes was then the largest part, and counting could work on the planes themselves.
- **A car's day** reads about 800 segments on one thread. It unpacks the codes and the times of each leaf in its zones. Finding single times, and asking for several hours at once, are untried.
- Adding a row to its sensor's entry is half of a large question's CPU, with two dependent reads and a carry. A loop for narrow values is untried.

# Proving a late row new

## The problem

A late row was sought in everything that had its time. In the storm on three nodes, adding one took **630 ns, against 43 for a punctual row:**

| step | ns | why |
| --- | --- | --- |
| runs | 370 | a filter for each run (130), a probe for each mistaken or dropped filter and for each true repeat (170), and locators (50). The node's filters hold 64 million rows, and the storm has 96 |
| slabs | 100 | the filter of sensors, and the seeks that it lets pass |
| the sieve and the tails' indexes | 90 | several filters of megabytes, and a second hash |
| hashing and copying | 70 | |

The filters' errors add up: with twenty runs over one instant, one new row in five reads a file. A scrambled feed has another problem. Its sensors are in every slab, so each late row is sought in its leaf, at about 300 ns in memory and a read otherwise.

Figures are CPU time from single runs on a shared and very busy machine, where one build varies by a third. Those from profiles are about a quarter too low.

## The roofline

A miss costs 12 to 18 ns here when hundreds overlap. A late row needs one for the slabs, one for all other late rows, one for its tail's index, two hashes and a copy: about 80 ns.
A true repeat must be compared on all five fields, so it reads its leaf: about 1 µs, or 50 ns a row in the storm. **That makes 130.**
To name one of 64 groups of rows and be wrong once in a thousand takes 16 bits a row. A table that can grow without its keys needs about 8 more.

## The options

`RepeatBench -Dhistory=300 -Dphases=storm` gives one tile 20 million rows, of which 5% are repeats. The last column is ns to add a row, and what the index then costs a checkpoint.

| design | filters asked; rows probed | ns |
| --- | --- | --- |
| a Bloom filter for each run, as before | 2.7; 6.2% | 372 and 392; 10 |
| a table of fingerprints that each seal fills ([the patch](../experiments/store/fingerprints-at-seal.patch)) | 0.9; 3.8% | 314; 58 |
| **the table is filled on arrival, in place of the sieve** | 0.9; 3.8% | **259; 0** |

All that is left of the probes is the true repeats. The second design still paid for three misses: the sieve's, the table's, and the table's again at the seal. The third pays for one, but needs an argument for exactness, since a run now trusts entries that were made before it was:
every row of a seal either came since the last one, or was in the head then. So the seal adds all rows from the earlier of two times on: the lowest bound of lateness since, and that head's start.

The rig flatters the old design, whose filters all fit there. These were rejected on paper:

| design | why not |
| --- | --- |
| one Bloom filter for each few seconds of event time, over all rows | It does not say which run has a repeat, so each repeat and each error probes them all. A storm multiplies a slice's rows, and a Bloom filter cannot grow. It takes 1.6 bytes for every punctual row |
| each sensor's set of times | 0.25 bytes a row for Kestrel, but its slots must suit the fleet's period, and ids that never repeat defeat it |
| a filter of sensors for each run | It serves the storm, and not a scrambled feed |
| locators in memory, made at each seal | Two dependent misses for each of two or three of them, and their merges: about 115 ns |
| a hash of 128 bits in place of the comparison | Answers would be exact only very probably, at 16 bytes a row |

## The table

Alone, with 20 million rows, in ns to look up and add one:

| | ns | bytes a row |
| --- | --- | --- |
| 9 to 13 entries in a line of 15; the next line fetched in the same loop | 87 | 5.8 |
| each round of fetches in a loop with no stores | 68 | 5.8 |
| the comparison written out | 70 | |
| **8 to 12 entries** | **51** | **6.4** |
| 4 to 7 entries | 38 | 11.6 |

I had expected 20. A store that waits for a miss keeps later misses from starting, and a full line costs a miss that nothing overlaps. Growing costs 16 ns a row on a node.
With the files' hash of 32 bits alone, one new row in 200 would probe a run, so the time goes into the fingerprint too. One in 3,500 then does.

## Slabs

Punctual rows are too many for the table: 3.8 GB at 1 x. So four bins get a Bloom filter of their times, places and values once late rows have paid for it. It needs no sensors, and so no file while the bins are in memory. Making one takes under 30 ns a row.
Keeping the sieve's filters would have cost nothing to make. But they would not serve after a restart, and their rows are not exactly a slab's.

The filter of sensors stays. For the storm it is a hundredth of the size, and needs no pass over the rows.

## What each change gains

| change | case | before; after |
| --- | --- | --- |
| fingerprints | the storm, ns to add a late row. Before is three nodes at 1 x; after is one node at 0.5 x | 630; 190 |
| | of those 190 | the table 64, true repeats 50, slabs 15, the sieve and tails 22, hashes and the copy 35 |
| | one node at 2.5 x, samples of adding in 20 s at the storm's start, middle and end | 1,114, 977 and 1,126, so it does not grow with the runs |
| filters of bins | `RepeatBench -Dphases=scrambled`: rows that are sought, and ns to add any row | 20.5%, 192; 7.3%, 162 |
| both | one node at 1 x with `--late 0.5 --late-by 3m`, ns to add any row | 320; 190 |
| a cache of the day in the reader of times | the storm's rows missed the cache of the latest minute. Ns to read a time | about 85; 14 |
| the files' hash only for late rows | with all the above, a punctual feed in `RowBench`, four pairs | 130, 89, 105, 87; 128, 96, 108, 89 |

So a punctual row costs the same, within 1% of its whole price in the store. The first version seemed to cost it 10 to 30 ns more in a noisy rig. Its profile explained 8: the 1% of late rows paid for ten growths of each of 1,024 tiny shards, and the sieve chose its rows by a slower loop.

One node of four cores stored the storm at 2.5 x in 322 s, with a fifth of its queries and no wrong answer. Its tables took 1.25 GB at 182 million rows. Adding was 9% of its CPU, the collector 9% and searches 30%.

The seeded test found one fault before the change landed. A seal that failed on a full disk kept its generation, the idle table went, and the next seal threw.

## What is left

- **A late row costs three times a punctual one to add,** or 140 ns more. A third of that is the storm's true repeats.
- **A true repeat in a slab's saved bins takes 2.6 µs,** as before, so `--repeats 1` takes a core at 1 x. A third goes to its id's two pages, a sixth to its code's, and most of the rest to finding its rank.
  Keeping the open slab's ids in memory would save the first third, for 19 bytes a sensor. Much less needs another format, with a row's time and sensor beside its place.
- **Filters' and fingerprints' errors still read a file:** about 1 late row in 100 whose bin has left memory. Every late row does until its bins have their filter, and for as long as the hot index's heap is three quarters full.
- **The collector takes as much as adding does,** since a late row passes through two tails, and it marks without pause. Marking only above 62% of the heap is no cure: late in two storms it took 3 and 9% of a node's CPU, against 9 and 8%.
- **After a restart or a copy** each run is probed until it has earned its fingerprints, as it had to earn its filter.
- **No mechanism went.** A node of 1g has room for the fingerprints of 3 million rows, and for the filters of 11. Locators serve loads in random order that are larger than any memory. So the server has 1,100 lines more.

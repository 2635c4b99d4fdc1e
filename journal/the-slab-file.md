# The slab's file

## The problem

In 0.4.1 a recent row was held in a tail, the hot index and a segment. Segments took a second k-d build, and 15 bytes a row at Kestrel's feed but 20 at twice that. The index was only a cache:
it had no sensors, could not give a row's time, and was rebuilt after each start.

So the slab was to become the only holder of its rows, and its own file, in at most 10 bytes a row at any load. A prototype had measured 8.1 bytes for a packed slab, and 1.84 for a column of sensors with a
list for each cell. That is 9.9 before any checksum, and before the cost of writing a slab in parts, which checkpoints need because a slab stays open for nine minutes.

[Storage](../docs/contributing/storage.md#slab-files) has the format. All figures are from single runs of `FileBench`: one tile of twelve, one slab of 524 s, a part each 30 s, and the thread's CPU time on a busy
Intel Xeon. Bytes are exact. Times of equal code differed by up to a third.

## The choices

| choice | taken | the other ways, none of them built |
| --- | --- | --- |
| the layout | that of memory, with the value twice and all the tables | a compact one, of about 7 bytes. It would need searches of its own, and a load would close every bin again, at 75 ns a row for 5 |
| what is checked | pages of 1 KiB, whatever they hold | each leaf's column and each cell's table. That needs a directory of blocks and a rule for a depot's huge leaf, and the layout would have to know of it |
| how a search reads a file | every read names its range to a `Space`. For a file that gives a checked copy, one of a thread's last 16 | an arena for each search, which a heat map would fill with the whole file. Or checking a mapped page once, which misses a bit that flips later |
| sensors in memory | only until their bins are saved | always, for a tenth more pool. No search reads them |
| a range of bins | keeps its numbers, ranks and running totals | counting from its own start. Joins would then rewrite tables, and remembered totals would not hold for both memory and files |
| ids | each once in a slab, numbered as the parts first name them | in each part, which is 3 bytes a row. The price is that a lost first part takes most of its slab's ids with it |
| dropping bins under a search | the slab gets new stripes, and the search keeps the old | waiting until all searches have left, as 0.4.1 did, which frees nothing when it is needed |

One class copies a range of bins from wherever they are to wherever they go. Writing, joining, trimming and loading are all that copy.

## Sensors decided the size

| bytes a row: joined; in parts | codes at 1 x | codes at 4 x | all at 4 x | a repeat, from a joined file |
| --- | --- | --- | --- | --- |
| by leaf. A row names its sensor's last row there, or gives a code (2463d046) | 0.80; 1.06 | 1.57; 1.78 | 9.92; 10.98 | 14 to 19 µs |
| the same, with a place in a list for each cell in place of the code (78cdd829) | | 1.34; 1.45 | 9.69; 10.64 | 18 |
| **by cell, in order of time,** in blocks of 16,384 rows | 0.57; 0.60 | 0.64; 0.79 | **8.98; 9.98** | 35 to 53 |

The first form looked finished at 1 x. At 4 x all four tiles that were tried count as dense, and get 32,768 leaves for 4,096. A car then seldom reports twice from one leaf. In the second form three
other tiles took 9.70 to 9.79, which left nothing for heads and late rows. A car stays in a cell far longer, and in order of time a fleet repeats itself almost exactly.

The price is paid by whoever wants few rows' sensors, and must unpack half a block. Resends mostly come within seconds, before their bins are saved, and a large batch unpacks each block once.
Counting one street's cars will unpack its cells, and a track all the codes of a slab that has its id. Neither has been measured.

## The result

| | 1 x | 4 x |
| --- | --- | --- |
| bytes a row in memory; in parts; joined | 8.02; 9.28; 8.81 | 8.12; 9.98; 8.98 |
| ns a row to write the parts | 48 | 36 |
| to join them from memory; from files | 29; 39 | 26; 38 |
| to trim; to load | 21; 4.3 | 22; 4.8 |
| to scan whole rows with their ids, from a file | 66 | 99 |
| µs for a new box that meets the tile: in memory; from a joined file; from 18 parts | 49; 125; 352 | 89; 193; 770 |
| µs to find that a late row is new: in memory; from a file | 0.7; 2.1 | 0.7; 2.1 |

Those files were in the page cache. With it emptied, at 1 x, a box took 0.9 to 1.0 ms of wall time, a join of 164 MB 1.1 s, and a load 0.16 s.

A part each 10 s takes 10.5 bytes at 1 x, and a join of those 77 ns, since a part has about 100 bytes for each leaf. The joined file is the same. Fleet 102, whose rows are up to 15 s late at random,
takes 1.94 bytes for codes and 10.03 in all.

Searches in memory now pass one branch at each read. `StoreBench` with one tile ran before and after, in turns: 51, 41, 39 and 58 µs against 44, 46, 40 and 56. That shows no difference, and would hide one of a tenth.

## Wrong guesses and failures

- **That a load costs 0.7 ns a row,** as in the prototype. That read straight into huge pages. This one copies from a mapping, twice, and touches the pool for the first time.
- **That mispredicted branches were most of the sensors' cost.** Taking them out, together with fewer calls to announce pages, gave 59 ns for 62 in writing and 36 for 47 in joining.
  In order of time most rows take one path, and the reader has its branches back.
- **An offset that is read as an address ends the JVM.** A change to the scan of ranges left one column unnamed, and the tests crashed at once. That is meant: a file's addresses begin at 2^52, where nothing
  is mapped, so such a read can never give an answer.
- A cell that had its first tags in a later part broke the join. The one check against brute force found that, with tags that come and go.

## After the store began to use it

**Busy tiles write a part every 8 to 15 s, and not every 30.** At 4 x, parts of 11 s took 12.04 bytes a row, and half of their fixed cost was extremes of eight bytes. Those are now as narrow as the values allow. Such parts
then take 11.08, a joined file 8.87 and memory 8.02. With half a slab in parts, 21 minutes work out at 9.3. The tables above are from before this step.

That changed which holes a small test's pool had, and showed a fault. A block that found no hole ended its slab, unless the pool was nearly full. So each new slab ended after five or six bins, for ever,
and no old bin was dropped. Now a slab in its first group of bins has old ones dropped. Doing so for a slab's whole first quarter made a third as many slabs in another test, but at times halved what a second replica kept in memory.
The first two guesses at the cause were wrong: that the test's rows now fitted, and that the next change was to blame.

**A new table of ids within one slab** (f7314e70) was built for ids that never repeat, and taken out again. It made one slab of a test's four. But regrouping needs heap for each id of a slab, and with a limit for that it made three.

## Left to try

- In a cluster that was loading 4 x in bulk, seeking repeats took 7% of the CPU, mostly in unpacking sensors. A few bits of each row's hash, or shorter blocks, would trade bytes for that.
- A search from a file spends a third of its time copying pages, and one over many parts costs three or four times one over a joined file.

# Shipping old hours

## The problem

Each replica rewrote each old hour. A study of 0.5.1 found 420 ns a row for that, or 1,260 over three copies: more than any other stage of a row, and half a core at the Kestrel feed.
No benchmark saw it, since it begins two hours into a run. [An earlier entry](old-hours-once.md) had made it one pass, and left this option unbuilt.

Reading the code showed a larger cost beside it. A retention trimmed each regrouped segment whenever a quarter of it had expired, and a trim is a whole rewrite.
With steps of ten minutes that is 2/3 + 1/2 + 1/3 + 1/6 = 1.7 more rewrites on each replica, and with short steps nearly three.

## The options

Replicas have the same rows in other files: their slabs end at other times, and their side runs merge otherwise. So the question is what a peer's segments replace.

| option | verdict |
| --- | --- |
| Copy the whole tile once it is closed, as the study proposed | A tile takes four hours to fill at the Kestrel feed, so its first hours are old while it is live. Each late row would cost another whole copy |
| Ship the list of boxes, and take or rewrite each segment by itself | A trickle of very late rows spoils every box, so nothing would be taken from a real fleet |
| Trim the slab that crosses the hour's end | Earlier versions of a tile see a trim too, which is right only for expired rows |
| End every slab with the hour | All tiles would join their slabs at once |
| Trust the peer's checksums | One flipped bit in its memory would reach all three copies |
| **Cut the hour exactly, and prove what comes** | Chosen |

An hour is now all rows of its times, from every file that has any. The files' other rows go to plain segments on each replica. That is half a slab on average, or 7% of an hour, and 2.4% in the runs below.

Taking an hour is a regrouping whose segments come from elsewhere, and count only if they have just the rows that it would have written. So crashes, checkpoints, retention and erasures meet it as they met the old one,
and the replicas need agree on nothing. Rows that came after the peer began are known by their cuts. They are sought only if the counts differ, and the digest then proves that too.

The digest is the sum over all rows of a hash of the id times a hash of the rest. The second factors are first added up for each code, so a file's ids are read once. Totals alone would pass two rows with each other's sensors or values.

Equal rows are not enough in one case. A reading that was erased and sent again must have its new cut, or the next increment of a backup would miss it. So nothing is taken from a peer that has a pass ahead of it.

## What it costs

`OldHourBench` has one tile's hour of 119 million rows, and starts from a cold page cache. It counts one thread's CPU time, the kernel's included, and copies the files with no socket.
Each build ran three times, in turns, on a busy machine whose load went from 40 to 190. Each line adds one change to the line before.

| build | rewriting, ns a row | taking | three replicas |
| --- | --- | --- | --- |
| each replica rewrites | 338, 361, 387 | | **1,010, 1,080, 1,160** |
| one rewrites, and two take | 361, 369, 371 | 144, 146, 157 | 648, 662, 683 |
| the files leave the page cache | 364, 365, 375 | 138, 146, 152 | 642, 657, 678 |
| a slab's columns are unpacked with vectors, and its leaves eight rows at a time | 317, 359, 398 | 115, 121, 128 | 548, 615, 639 |
| a shorter hash for the digest, and a rough sort by time before the slices | 321, 360, 360 | 118, 125, 132 | **558, 610, 624** |

So the stage takes 56% of what it did: 0.24 cores at the Kestrel feed in place of 0.43. The study expected 37%, with no cost for checking.
**The rewriting itself is hardly cheaper.** The last line is within the noise. Built both ways in one process, each segment in turn, the rough sort gains 8 ns of 192. The shorter hash showed no gain.

Not trimming an hour that expires gains more than all of these wherever there is a retention. With the old rule, `RegroupingTest` built 5,400 rows again for an hour of 3,000, as the horizon crossed it in ten steps.
The price is up to an hour more on the disk.

### The roofline

The shares are from profiles. The floors are by arithmetic, from the loops' own speeds on a quiet core, and are rough.

| rewriting | ns a row | floor | why it is above |
| --- | --- | --- | --- |
| dividing by place, 19 levels for the slices and the overview | 95 | 20 | an exact median takes 1.9 passes and 0.9 copies, in a model of the pivots |
| gathering the leaves' rows | 45 | 10 | a cache miss for each, twice |
| sorting and packing the leaves | 75 | 25 | scalar loops over 64-bit numbers |
| unpacking the slabs, the sample and the ids | 90 | 20 | a cell's times are read again for each segment that it meets |
| the disk, in the kernel | 45 | 10 | the hour is read three times |

Taking is about 45 ns for the peer's segments, 35 for its own rows and 40 in the kernel. None of these was built:

| option | would gain, of 600 | price |
| --- | --- | --- |
| Split near the median in one pass, above the last 16 leaves | 25 | 3% more leaves |
| Slices take the overview's splits | 40 | uneven leaves, and a new proof of the searches' costs |
| Keep a digest for each bin as it is folded | 90 | a new format of slabs, and work on the feed's path |
| Check each file as it arrives, from the page cache | 25 | fetching and checking in step |

## How it was tested

- `TakenHourTest` has two stores with the same cuts and other checkpoints. It spoils one row in six ways, and lets late rows, retention, an erasure and a loss of power come at any step.
- `RunCheckTest` flips 600 bits in a segment's blocks and mends their checksums. Each is found, or changes no answer.
- The drill `old_hours` passed seeds 100 to 399, and 15 with a crowd. Of 3,303 regroupings 1,308 were taken, 56 offers were refused, and 459 hours were overdue.
- All 17 new planted bugs are caught.
- Two independent records of real nodes with hours of 20 s, late rows, erasures, restores and faults were exact.

`bench` ran three real nodes at 0.1 x with hours of 40 or 60 s, and asked 30% of its queries about past times. Each line is one run, and no checked answer was wrong. Such tiny hours say nothing of the cost.

| settings | rewritten | taken | refused | overdue |
| --- | --- | --- | --- | --- |
| `segment-rows` 20,000 and `tail-rows` 2,000; rows up to 3 s late; 100 s | 39 | 76 | 0 | 0 |
| the same with 0.2% of the rows up to three hours late. Only its first 20 s were reported, and no answer was checked | 27 | 19 | 1 | 0 |
| `segment-rows` 40,000 and the usual `tail-rows`; rows up to 3 s late; 75 s | 22 | 0 | 4 | 6 |
| the same with 0.2% up to two and a half hours late; 150 s | 52 | 9 | 8 | 6 |

In the last two, the preload's checkpoints wrote segments far over `segment-rows`. A node never rewrites those, and each replica had others, which probably is why their hours differed. Default settings make none.
So whoever lowers `segment-rows` must lower `tail-rows` with it. **Rows that are hours late seem to cost much of the gain,** at least after a bulk load; the cause was not sought. [A later run](two-hours-of-old-hours.md) had hours of 20 minutes, and refused none.

## The page cache

A tile's hour is 1.3 GB, and as much again is written. A node of 13g on 16 GiB has about 3 GB of page cache. Since Linux 6.3 the kernel also ignores the use of mappings that are advised to be random, as all of ours are
(`vma_has_recency`, read in its source and not measured). So the live windows' pages would not outlast that.

| the rewriter drops, after each segment | most in the cache, sampled each second | read from the disk | ns a row, in one run |
| --- | --- | --- | --- |
| nothing | both hours, or 2.6 GB by arithmetic | 1.1 GB | 361 |
| all of its sources | 0.17 GB, and 1 GB while it samples | 3.2 GB | 626 |
| **all but their bins and ids, and reads ahead** | 0.45 GB | 3.9 GB | 375 |

The first try doubled the cost. A box's rows by time lie in about four small pieces of each of 900 bins, and each piece was then a read of its own.

## What went wrong

- A replica whose fetches always broke off tried for ever. The staged test found that, and the random faults had not.
- The first build fetched hours under the counter of copies, and five tests of slow copies failed on the main branch. They had not been run. Copies now also go first.
- On real nodes with hours of 20 s, 98 offers were refused for 91 taken, mostly in restores. An hour was due as soon as it had three segments, so each replica rewrote another part of a load.
  It now waits until it has stopped growing, and an offer whose count cannot match is not fetched. The next record had 14 for 54.
- One of those refusals had equal counts. Sixty random loads with late rows and tags did not repeat it. Four others differed by under 25 rows, so two small sets of stragglers probably cancelled; that is not proven. In the next record, exports that each did without one node had the same rows and tags.
- The profiler put 14% in the blocks' checksums. Most of it was the gathering of rows, which had been inlined beside them.
- A flipped bit with a sound checksum can make a decoder run past its array, which would have stopped the node, and again after each start. That now counts as damage of the offer.

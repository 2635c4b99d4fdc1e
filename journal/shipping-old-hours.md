# Shipping old hours

## The problem

Each replica rewrote each old hour. A study of 0.5.1 found 420 ns a row for that, or 1,260 over three copies: more than any other stage of a row, and half a core at the Kestrel feed.
No benchmark saw it, since it begins two hours into a run. [An earlier entry](old-hours-once.md) had made it one pass, and left this option unbuilt.

Reading the code showed a larger cost beside it. A retention trimmed each regrouped segment whenever a quarter of it had expired, and a trim is a whole rewrite.
With steps of ten minutes that is 2/3 + 1/2 + 1/3 + 1/6 = 1.7 more rewrites on each replica, and with short steps nearly three. That is arithmetic, and was not timed.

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

`OldHourBench`, on one tile's hour of 119 million rows, in CPU time of one thread. The machine was busy, and each figure is one run's.

| build | rewriting, ns a row | taking | three replicas |
| --- | --- | --- | --- |
| before, from a warm page cache | 304 | | 912 |
| shipped, the same | 336 | 156 | 648 |
| from a cold one, which it leaves cold | 375 | 171 | 718 |
| and cheaper loops | 366 | 114 | 595 |

## The page cache

A tile's hour is 1.3 GB, and as much again is written. A node of 13g on 16 GiB has about 3 GB of page cache. Since Linux 6.3 the kernel also ignores the use of mappings that are advised to be random, as all of ours are
(`vma_has_recency`, read in its source and not measured). So the live windows' pages would not outlast that.

| the rewriter drops, after each segment | most in the cache, sampled each second | read from the disk | ns a row, in one run |
| --- | --- | --- | --- |
| nothing | both hours: 2.6 GB | the hour once | see above |
| all of its sources | 0.17 GB, and 1 GB while it samples | 3.2 GB | 626 |
| **all but their bins and ids, and reads ahead** | 0.45 GB | 3.9 GB | 375 |

The first try doubled the cost. A box's rows by time lie in about four small pieces of each of 900 bins, and each piece was then a read of its own.

## What went wrong

- A replica whose fetches always broke off tried for ever. The staged test found that, and the random faults had not.
- The first build fetched hours under the counter of copies, and five tests of slow copies failed on the main branch. They had not been run. Copies now also go first.
- On real nodes with hours of 20 s, 98 offers were refused for 91 taken, mostly in restores. An hour was due as soon as it had three segments, so each replica rewrote another part of a load.
  It now waits until it has stopped growing, and an offer whose count cannot match is not fetched.
- One of those refusals had equal counts. Sixty random loads with late rows and tags did not repeat it. Four others differed by under 25 rows, so two small sets of stragglers probably cancelled; that is not proven.
- The profiler put 14% in the blocks' checksums. Most of it was the gathering of rows, which had been inlined beside them.
- A flipped bit with a sound checksum can make a decoder run past its array, which would have stopped the node, and again after each start. That now counts as damage of the offer.

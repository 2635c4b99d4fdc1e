# A write's parsing is bounded by its text

## The problem

Three bodies from one narrow token stopped a cluster, held a socket loop for 8 s, and ran a node out of heap. Two had work that was a product of two sizes, and one had memory that no lease counted. All three got their thread and memory from a size that was only an estimate.

## Options

| option | verdict |
| --- | --- |
| Mend the three parsers' faults only | Needed, but the last three releases each had such a fault, and the next would again stop a node |
| Parse nothing on the loop | Two hand-offs for every small write, and the feed's pool could still be held |
| Count steps in the parsers | Exact, but it knows only the costs that we have thought of |
| Move a parse by the wall clock | A busy machine or a collection would restart sound work, just when time is short |
| Move it by its thread's CPU time, checked as the text is read | Chosen. It is one stream around the body, and no parser knows of it |
| Inflate each gzip body first, to learn its size | It doubles the inflating of every honest body. Only one that outgrows its word is now measured |

A parse cannot be resumed on another thread, so it begins again. That wastes 10 ms on a loop and 250 ms in the feed's pool at most, plus the 16 KiB that pass between two checks. Usual rows take about 0.5 and 2 ms there. A body of up to 16 KiB for one dataset is not checked at all.

A write whose client has only closed its side goes on, as before, since it may still await the reply. It is now short.

## The test

`BoundedWorkTest` stretches two places of a sample at once, by 4 and by 32 KiB each, and bounds the bytes that are allocated. My first bound was 4,096 bytes for each byte, because a bad row of two bytes builds a message. That would have let the long path through, so bad rows now have an allowance of their own, and a byte has 400.

The same cases were timed once, outside the project. The dearest were lines of a lone `#` among CSV, at 1,200 to 2,100 ns a byte. They are bad rows, of which a request may have a million. All else stayed under 1,200 ns a byte, for 16 datasets too. So the unchecked 16 KiB can still hold a loop for about 30 ms.

Reading for the same kind found two more, which were not run as attacks: a list's cache of keys had 256 places at each depth, and so no bound; and a CSV header's columns were searched for hemispheres once for each dataset.

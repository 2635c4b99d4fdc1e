# Several values in one report

**Problem.** In a trial of 0.5.1 as a fleet's operator, a battery level in one message of twelve stopped the ingest, each value needed a process of its own, and 197 of 198 real route ids were refused as tags.

True columns would change the store and every query, so each value keeps its own dataset, and only the way in changes. That saves processes and dead letters, but no disk.

## Reading once

| option | verdict |
| --- | --- |
| Parse the body once for each dataset | No. A pipe cannot be read twice, and a row that is bad for one must be bad for all |
| More fields in the parser's masks | No. 16 values and their tags need more than 64 bits, and every small write would pay for larger arrays |
| **One pass. Each further dataset has its own options and draft, which take only its value and tags** | Yes. Names, paths, ties, tags and measurements mean just what they do alone, and a test compares the two ways |

The quick readers of plain rows serve only one dataset. A list goes the general way.

## The reply

The shares are separate writes, so they may fail apart. A 4xx must keep meaning that nothing is stored. So it is given only if every share with rows got one, and anything else is 503. A share whose tags have just changed has the whole request read again. Measurements and rights are checked for all before any share is sent.

**Left open.** A share that is refused for good, as past the limit of datasets or after a deletion, gives 503 while the others are stored, and a resend cannot mend that. The message names the cause.

## A wrong name looks like a missing value

An independent test showed what that costs.

| seen | now |
| --- | --- |
| 500 records whose keys had other names were all committed, with exit 0 | A run that has had no value commits nothing, as one whose records are all bad |
| `import` with a misspelt name under `zero` stored 35,000 zeros, and only then exited with 1 | It holds its rows until each dataset has had a value. A first pass was the other way, but a pipe has none |
| I had let one dataset read the key of its own name wherever `value` was absent. So `{"bus": 17}`, which lacks its value, stored 17 in the dataset `bus` | That needs `missing=`, and beside `value` it is a tie |

The ingest and HTTP still store those zeros, since one stopped car's report looks the same. The ingest counts them in each report, and warns.

## Speed

Nanoseconds of the thread's CPU for a row in `Input.parse`, on a busy machine. Both sides ran in one JVM, in 41 short turns each, and these are the medians.

One dataset, before and after, in three runs:

| body | before | after |
| --- | --- | --- |
| CSV, 1,000 rows | 335, 420, 327 | 346, 510, 332 |
| NDJSON, 1,000 rows | 561, 596, 465 | 589, 604, 384 |
| lines, 1,000 rows | 436, 459, 421 | 426, 438, 493 |
| CSV, 1 row | 1,358, 1,766, 2,155 | 1,624, 2,081, 1,887 |
| NDJSON, 1 row | 2,120, 2,081, 1,746 | 2,265, 2,127, 1,921 |
| lines, 1 row | 6,501, 6,296, 6,194 | 6,894, 6,949, 6,567 |

Large bodies are alike within the noise. A request pays 0.1 to 0.6 µs more, for the arrays of its shares. Against that, a node now keeps the options of recent writes, which took 3 µs to build for each request with two parameters. Whole requests were not timed.

Three values, as three passes or as a list, with 1,000 rows:

| body | three passes | a list |
| --- | --- | --- |
| CSV | 1,169 | 1,418 |
| NDJSON | 2,044 | 2,644 |
| lines, at first | 1,463 to 1,583 | 6,562 to 6,632 |
| lines, remembering the latest measurement | 1,479 to 1,542 | 5,910 to 6,064 |
| lines, also with no patterns for plain numbers | 1,573 to 1,690 | 4,086 to 4,733 |

So a list of lines still costs 2.7 times as much as three quick passes. Teaching the quick readers about lists would end that. `import` of 500,000 rows with three values took 9.3 s of CPU as a list, and 15.8 s as three commands, in one run.

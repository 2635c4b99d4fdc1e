# A short manual

The README and `docs/` had grown to 32,000 words, not counting the marks of tables. About 15,000 were for users, mixed with
accounts of runs and with the inner workings. The first page for users began with HTTP, and "tile", "ledger" and "member" were
defined only in the architecture.

## What was chosen

| option | verdict |
| --- | --- |
| cut rare limits and edge cases | No. Outside programs rely on them, and each was once a fault |
| leave them to `--help` and `openapi.json` | Only for the options of `bench`. Neither can give a reason |
| say each thing once, define the words first, and put the look-up tables last | Chosen. Users' pages have about 10,000 words |

Each old page was split into its sentences and table rows, about 1,700 in all. A script then looked for each of their numbers and
names in the new pages. It found one lost row of metrics and a few names. Meaning was compared by reading, which restored
three clauses of the guarantees. What only a contributor or a tuner needs, such as the division of memory and the client's budget, moved
to `docs/contributing`. Figures of single runs moved to [their own entry](single-runs.md).

The pages for contributors shrank much less, since most of their words are formats and rules that stand nowhere else.

## Following it

The pages were followed at 1d97f2a9 on one machine, with other ports and folders than they name.

| from | tried |
| --- | --- |
| a fresh clone, with Java 17 as the default | `demo`, the build of the release, and the first examples of `bench`, `sim` and `chaos` |
| the release archive | `local`, every example of the API, the commands, the Java client on Java 17, Kafka, nginx and the metrics' names |
| the same, with TLS and tokens | founding, customers' tokens, and then under a light feed a join, a drain, a lost disk and a ledger of two; `--absent` and `recover` |
| 0.3.1 | its examples; and its folders, secrets, config files and backup after `kill -9` |

Of 0.3.1's examples, these differ, and each is a step in the changelog: the reply's `expired`, `bootstrap`, the right to export, and
`retention` asking first. The release's build, `local` and both versions' examples of the API were repeated at 5a5c7242. `useradd`, the systemd unit and `mvn install` were not run, nor was Kafka with TLS, which `KafkaTlsIT` covers.

| found | then |
| --- | --- |
| `recover` ended by advising a restore into a new cluster, with no `bootstrap` | mended |
| the status said "1 tiles" | mended |
| the example of a restore, typed as it stood, was refused, since it named no second cluster | the manual was mended |
| `backup` says that it replaces a file, and only then refuses to | left; the file is safe |
| **`chaos --seed 7 --faults hard-case,roll-back --seconds 30` broke `queries-go-on`** | One query of 3,377 got 429 after 3.1 s, just after a rolled-back node had returned. The machine's load average was 58 on 32 cores, and healthy nodes' medians were up to 1.7 s. So it was probably short of CPU, which is not proved. At 5a5c7242, after [other mends](why-healthy-nodes-refused.md) and at a load average of 39, it was run once more, and passed with 1,978 queries judged. That does not show the cause |

## The second cut, for 0.6.0

Two releases later, users' pages had 33,100 words. Each fix had added its edge case to the page where a user first meets the subject. A study that tried the product as a fleet service found them exact, but written for an auditor.
They had also gone stale: the README still said that single readings cannot be removed, and the benchmarks had no figure of this release. The aim was 20,000 words.

| option | verdict |
| --- | --- |
| tighten the sentences | No. They were already too tight to read easily |
| delete the edge cases, since the errors explain them | No. Programs may rely on them, and tests are written from them |
| **keep what a user acts on, and move the exact edges to three pages for look-up** | Chosen. The test for a sentence was whether a user would do something else for knowing it, before an error message could say so |
| move the rare states of recovery too | Tried, and undone. Whoever opens that page has no time for a second one |

Counts are of `wc -w`, which includes the marks of tables. Without those, the sum went from 30,100 to 16,900.

| page | before | after | what left it |
| --- | --- | --- | --- |
| README | 1,000 | 860 | the table of limits became a list |
| loading, Kafka, Parquet, feeds | 5,380 | 2,560 | types, marks of null, how an export is known, and when the ingest exits: to [input](../docs/contributing/input.md) |
| reference | 4,580 | 1,950 | the edges of input; and late requests, handshakes and replies' fields: to [the API's edges](../docs/contributing/http.md) |
| API, tags, client, dashboards, security | 5,700 | 3,680 | rounding, ties, the costs against a rate, and the client's retries: there too. All examples that tests run stayed |
| guarantees | 3,490 | 1,900 | the names of the checks: to [chaos](../docs/contributing/chaos.md#what-checks-each-promise). Cases of two rare faults at once: to [faults](../docs/contributing/faults.md) |
| operations, recovery, containers | 6,040 | 3,520 | the workings of starts, vouchers and stamps: there too |
| backups, erasing | 3,290 | 1,810 | repeated restores and their counts: to [scans](../docs/contributing/scans.md#the-edge-cases-of-backups) |
| benchmarks, scaling | 2,280 | 1,360 | targets and past runs: to [the figures of 0.5.0](figures-of-0.5.0.md#against-the-targets) |
| concepts, map | 1,370 | 730 | words that only recovery needs, and controls that explain themselves. These were deleted |
| recipes | | 430 | |
| **all** | **33,100** | **18,800** | |

**Most of the cut is a move.** About 8,900 words went to the pages for contributors, and 1,500 to the journal. About 4,400 are gone: repeats, examples of rules that need none, and accounts of runs. So the docs as a whole shrank by under a tenth.

The changelog went from 13,800 words to 10,100. The lists of fixes of 0.4.1, 0.5.0 and 0.5.1 became a line for each kind, and 6a966c2b has them in full. Every upgrade step and format stayed, since any release's folders still open, and they are most of what is left.

A first draft left room, which went back to the table of bad rows, the states of recovery and the sharing of limits.
A script then looked for each of the old pages' numbers and names in the new ones. It found the Java client's methods, a few flags and one limit missing.
It could not see clauses. Reading the old promises beside the new restored ten, such as the 30 seconds after a restart, and one limit that the README had lost.

Each flag that the pages name was looked up in `--help`. The thresholds and the main limits were compared with their constants, and the examples of backups, erasing and a deletion were run. Other values were carried over.

### One meaning for each word

| word | means | its other uses became |
| --- | --- | --- |
| member | a node with a vote in the ledger | *Voter* stays only in the code's names and in `drop-voter` |
| series | windows in one query | A repository's objects of one dataset are a *lineage*. Users' pages need no word for it beside `--series` |
| trial | a run on copies of a cluster's folders | *run* in `bench`, and *case* in drills and scripts |
| slab | some minutes of a busy tile in the hot index, and its files | A run's division in time is a *band*, though `slab-rows` sets it |
| part | the file in which one checkpoint saves some of a slab | a backup's *portion*, a folder's *subfolder*, a table's *file* |

Options and stored names cannot change, so the pages say once where the code differs. The journal keeps the words of its time.

### The recipes

`experiments/recipes/run.py` runs the page's examples against two clusters of three nodes, and compares what they print. It is not in CI, which would have to install pandas, h3, DuckDB, kcat and Mosquitto for it.
Those came from conda-forge. It has no Kafka broker, so that was Apache's jar, which the tests use. Each recipe also ran once with more data:

| recipe | with | result |
| --- | --- | --- |
| pandas, and DuckDB's `COPY` to Parquet | 200,000 readings | count and sum equal pandas' |
| H3 | those, in 988 cells of resolution 8 | every cell's count equals H3's own. The study had 14 of 6,379 cells slightly off, so the page still warns |
| a second site | those, through one topic | both sites have that count and sum |
| MQTT | 3,000 messages through a pipe that stayed open | all were in an answer 3 s after the last was sent |

## Switches that are off

The server has no switch between two designs: the losers are in the history and in `experiments/`. These options are off by default,
and had no entry. None was chosen by measurement.

| option | gains | why it is off |
| --- | --- | --- |
| `--insecure` | a trial on several machines, with no secrets | Readings are people's tracks, and a node without tokens lets anyone read or delete them |
| `--allow-origin` | a dashboard on another site, with no proxy | A browser on the node's network would carry any page's requests to it. There is no wildcard for the same reason |
| `--base-map` | streets under the readings | Each browser would tell the provider where it looks, and providers have terms |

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

## Switches that are off

The server has no switch between two designs: the losers are in the history and in `experiments/`. These options are off by default,
and had no entry. None was chosen by measurement.

| option | gains | why it is off |
| --- | --- | --- |
| `--insecure` | a trial on several machines, with no secrets | Readings are people's tracks, and a node without tokens lets anyone read or delete them |
| `--allow-origin` | a dashboard on another site, with no proxy | A browser on the node's network would carry any page's requests to it. There is no wildcard for the same reason |
| `--base-map` | streets under the readings | Each browser would tell the provider where it looks, and providers have terms |

# Three faults whose input has a sound twin

**Problem.** Three known issues of input were to be fixed, with one constraint: a feed that follows 0.6.0's manual and was stored rightly must still be stored. In each, the faulty case has a twin that must get the other outcome, and the node sees the same in both. They stay open. This page has the twins, and what each way out would cost.

## A misspelt value under `missing=zero`

| request | must be |
| --- | --- |
| `?missing=zero&value=khm`, with `{"sensor", "time", "lat", "lon", "kmh": 50}` | refused. The name is misspelt |
| `?missing=zero&value=sog`, with `{"sensor", "time", "lat", "lon", "cog": 50}` | stored as 0. A moored ship leaves out its speed over ground, and still sends its course. 0.6.0 stores it |

Both may be a dataset's first write, and both may go on all night. They differ only in spelling.

| way out | what it does to the second |
| --- | --- |
| Refuse a request in which no row has the key | Refuses every stopped vehicle that reports by itself |
| The same, until the dataset has had a value | Refuses a fleet's first reports if it starts at night. A 400 loses them, and a 503 keeps the sender at a batch that can never pass |
| The same, and only if a row has an unread number | Still refuses it, for its course |
| Refuse a name that is one edit from an unread key | Refuses `sog` beside `cog`, and `soc` beside `soh`. It also misses `speed` for `kmh` |
| Keep such rows aside until the name matches | An acknowledged reading would be missing from answers |

`import` and the ingest can wait for a first value because they answer nobody meanwhile, and their input can be read again. A node must answer now. So it stores what the option asks for, and shows it in `Gridfold-Missing`, a metric and the status. An option that demands the key, empty or not, would close the gap for feeds that send nulls. It would be a feature, and no default.

## A sixth key

This line was stored in a dataset with the tag `driver`, and exported by 0.6.0 and by this release. `cmp` found the export equal to the line:

    {"sensor":"car-1","time":"2026-01-05T08:00:00.250Z","lat":52.5,"lon":13.4,"value":50,"driver":"x"}

From a feed it must be stored, and from an export it must be refused by a dataset without that tag, which could not be added later.

| way out | cost |
| --- | --- |
| Never refuse JSON | Exports lose their tags in silence again, as they [once did](bugs/tiny-or-sorted-export-loses-tags.md) |
| Refuse this shape, whatever the time's decimals | No more chance, but feeds with microseconds, which 0.6.0 stores, are refused |
| Refuse only if every row of the request looks so | One row still does by chance, and a feed with three decimals then depends on the size of its batches |
| Refuse only while the dataset is empty | History that is loaded after the feed has begun loses its tags |
| Mark new exports with a space before their tags, and know old ones by the order of their rows | The best of these. But the exports that exist lose their tags if they are short or sorted, or come line by line through Kafka, and so does a new one that `jq` has passed |

Each but the second trades a refusal that names its one option for a silent loss. Marks could take over once no export of 0.6.0 matters.

## A stray first line

A dataset gets a line of `test`, and then lines of `speed`. Another gets its feed of `cars`, and then a stray line of `speed`, such as a wind's. Both have one stored measurement and a newcomer. The first must take it, and the second must not.

| way out | cost |
| --- | --- |
| Always take the measurement that is named like the dataset | It makes the script hold, and averages the wind with the cars. It does nothing for a feed of `cars` behind a stray line |
| Let the more frequent one win | That was 0.5.1's [learning](declared-measurements.md), with five bugs. The stray reading stays in the averages too |
| Answer 503, so that the feed keeps its batches | A batch with only stray lines would then hold up its sender's feed for ever |
| Let no write declare | Refuses every feed that follows the manual |

Even the right choice would leave the stray reading in the dataset, so an admin has to act in any case. The manual now says how.

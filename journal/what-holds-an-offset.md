# What the ingest may commit

**Problem.** Two independent tests found ten ways in which sound records were committed unstored. The ingest knew two outcomes, stored and bad, and called a value missing whenever it found none.

There are now four.

| a record | is | since |
| --- | --- | --- |
| has bytes or rows that are wrong | a dead letter, with its good rows stored | nothing will ever mend it |
| needs something that may still come | waited for | the registry is down, behind, or a proxy answers for it |
| may be sound, but cannot be read | left uncommitted, and the ingest exits with 1 | its schema cannot be parsed, its message may have moved, or most keys are binary. `--keep-going` makes it bad |
| lacks a value whose name has never matched | left uncommitted until one does | a wrong name looks the same |

## An id that the registry does not know

Junk that begins with a zero byte and a record whose schema has not arrived look alike.

| option | verdict |
| --- | --- |
| Stop, as Confluent's readers do | No. One junk record would end the feed at every start |
| Wait only if the id is just above the known ones | No. It is a guess, and imported schemas have any id |
| A fixed wait for each id | No. Junk with a thousand ids would wait a thousand times |
| **Wait until the record is a minute old, and six seconds in a batch at least; once for each id** | Yes. A stream of junk delays the feed by a minute, however much there is. The six seconds are for producers that stamp a record with its event's time |

A registry that is over a minute behind still gives dead letters, unless nine records in ten are such.

## A schema that lacks the value

0.6.0 called it missing under `skip`, since an older schema may well lack a value. But a rename with no alias looks the same, and nothing in two schemas tells them apart.

| option | verdict |
| --- | --- |
| Stop | No. Adding a field is the commonest change of a schema, and such feeds were stored rightly |
| Make the record bad | No. The other datasets would lose its readings. 0.6.0 did that under `zero` |
| **Store the other values, and keep the record as a dead letter** | Yes. Nothing is lost, the feed goes on, and the cause names `--may-lack` |

A schema that lacks the position too may be another kind of event, or may have renamed the message that holds both. Its records are kept, but do not count towards the nine in ten.

## A name that has never matched

| option | verdict |
| --- | --- |
| Warn | That was 0.6.0. The zeros were stored, and no later run can correct them |
| Wait for a first value in each run, as `import` does | No. An ingest that restarts at night, when all buses stand still, would store nothing until morning, and one that runs from a timer would fail |
| Trust any group that has got past a record | No. The name may have been changed since |
| **Wait once, and put a digest of the names into the offsets** | Yes. Other members learn of it from there too, [name by name](bugs/members-with-one-value-each-never-commit.md) |

A field that is there to be empty counts as a match: a schema's, a column, or a key that holds null. Under `zero` the waiting records are held in memory, up to an eighth of the heap; under `skip` they are stored, and only the commit waits.

## Records with no value

A producer of JSON may rename or wrap its values after they have worked. Three rounds of patches tried to tell that from a feed whose value is rare, by counting.

| patch | what an independent test then found |
| --- | --- |
| Hold the commits while the lull is over ten times this run's longest | One unchanged producer in a thousand ended each lull. Nulls were taken for a renaming |
| Keep a record that has none of the keys. Nulls are no lull | A wrapper with a `time` of its own got past. 150 parked cars failed a run that 0.6.0 passes |
| Let under 100 records pass in a group that remembers no names | A timer's short runs committed a misspelt name |

**The mistake was the same each time.** How many records lack a value says nothing of why, so each count had a sound feed on one side and a loss on the other. One rule now replaces these, and looks only at the record and the names:

> A value is missing only if its name has matched in this topic, and its record is a report: it has the value's empty field, or else a sensor, a time and a position.

Until the name has matched, nothing is committed, from the first record on. A record that is no report is a dead letter, which neither stops the feed nor loses anything. That is how records of Avro were judged already, so the formats now agree.

**One count stays, which is 0.6.0's own.** A run that has met 100 records with absent values, and no value yet, commits nothing. I first removed it too, since the test of the lull, a second run wholly within one, was listed as a regression. I did not run that test on 0.6.0, which fails it: the real regression was a lull *after* values in one run. An independent test then showed that 0.6.0 holds back a renamed value in just that second run, where I now lost it with the status 0. Asking each run for a value from its first record would need no count, but would fail short runs at night that 0.6.0 passes.

| further option | verdict |
| --- | --- |
| Count a record that is no report as bad, so that a wholly wrapped feed stops | No. A topic of mostly other events, or of heartbeats at night, would end an ingest that 0.6.0 runs |
| Keep every record that gives no reading and has an unread number | No. A charge in one report of twelve would copy the other eleven to the file, since they have a heading. That is the feed for which `skip` exists |
| Keep those with a key that has never stood beside a value | No. It needs each topic's keys in the offsets, and still copies a topic whose messages each carry one signal |
| Let a group of 0.6.0 vouch for its names | No. It does not know them. Runs under `fail` now leave a proof too, so only an upgrade pays: one wait for one value |

**Cost.** Events of another kind that share a key with the reports, such as the sensor, now become dead letters too, until `--may-lack` names every dataset. A feed that becomes wrapped amid a run is kept record by record, where it was held up.

## What cannot be told apart

Take a topic whose messages are `{"sensor", "time", "lat", "lon", "soc"}`, and an ingest of `soc`. An update makes the cars send messages with `"speed"` in its place too, car by car. Those must be committed, with no dead letter, also while no car reports its charge.

Now take an update that renames `soc`, car by car. Its topic has the same bytes, but for the new key's spelling. Whatever keeps or holds the second does that to the first. The count of lulls, or a memory of the keys that are new since the last value, catches only a renaming by all producers at once. The count did so at the price of every feed's first night, and never for one value of a list or under `zero`.

So a value that is renamed in JSON or line protocol, or moved deeper while the other keys stay, shows only in the counts once the run has had a value, as in 0.6.0. So does a wrapped row in a record that also has a sound one. Kafka still has those records, and a new group with the new name reads them. `KafkaKnownIssuesIT.aValueThatIsRenamedAmidARunIsStoredOrKept` shows it. A schema rules it out.

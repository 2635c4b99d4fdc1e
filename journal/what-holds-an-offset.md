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
| **Wait once, and put a digest of the names into the offsets** | Yes. Other members learn of it from there too |

A schema that has the field counts as a match. Under `zero` the waiting records are held in memory, up to an eighth of the heap; under `skip` they are stored, and only the commit waits.

## Values that cease

A producer of JSON may rename or wrap its values after they have worked. With no schema, that is the same as a feed whose value is rare.

| option | verdict |
| --- | --- |
| Hold the commits from 100 records with no value on | No. A value in every 2,000th record would hardly ever be committed |
| **Hold them while the lull is over ten times the longest that this run has had** | Yes. A feed that always had values is held from the first such record, and a rare value only until its second. Holding loses nothing |
| The same for each dataset of a list | No. A backlog is read partition by partition, and one may have only cars that report no charge. Such a run would fail though all is well |

So one value of several that is renamed in JSON still shows only in the counts. Under `zero` a renamed one gives zeros until the names in the options change: holding those would hold up a jam.

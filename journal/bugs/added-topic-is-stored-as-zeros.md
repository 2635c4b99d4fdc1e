# One topic vouched for another

**Found by** an independent test of the ingest's fixes. 0.6.0 has it too.

**How it showed.** A group that had read `cars` was given `buses` too, whose value had another name. All 2,000 were stored as 0, with status 0.

**Cause.** The names that had been seen were one set for all topics.

**Fix.** Each topic has its own, and its offsets carry only its own proof.

| option | verdict |
| --- | --- |
| Put the topics into the digest | No. The first car of the new run would vouch for the buses |
| Each topic must have each value | Only under `zero`. Under `skip`, a list whose topics feed one dataset each would never be committed |
| **Under `skip`, each topic must have some value, and each value some topic** | Yes |

**Cost.** Under `zero`, a topic that has had no value yet holds up all topics of its ingest.

**Tests.** `KafkaMissingValuesIT.aNameThatWorksInOneTopicDoesNotVouchForAnother`. `eachTopicMayFeedOneDatasetOfAList` guards the other side.

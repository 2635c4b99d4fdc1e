# A run under `skip` vouched for zeros

**Found by** an independent test of the fixes to the Kafka ingest.

**How it showed.** A list read two topics, of which one called its speed otherwise. After a run under `skip`, one under `zero` stored 200 moving buses as 0. So does 0.6.0.

**Cause.** Under `skip` a topic is proven by any one value, and the proof in its offsets did not name the rule.

**Fix.** The proof's digest holds the rule.

**Cost.** A group that changes its rule must see each value once more.

**Test.** `KafkaSoundRecordsIT.namesThatWorkedUnderSkipVouchForNoZeros`.

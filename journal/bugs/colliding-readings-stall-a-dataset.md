# A write whose readings shared a hash stalled its dataset

**Found by** an independent test of the store, from reading `Hashes`.

**How it showed.** 200,000 readings, whose values cancelled their other fields in the hash, kept every replica busy for a minute.

**Cause.** The tables in memory used the fixed hash by which segments are ordered, so each row was compared with all before it.

**Fix.** `RowSet`, `LowestTags`, `Sensors` and `Tallies` use `SecretHash`, a sum of products with factors that each process draws. A locator shuffles the hash by such factors, so nobody can fill one bucket.
Segments keep their hash, which is part of the format. There, sensors that share one are in no order, so `Probe` reads the whole leaf once its searches have cost as much.
The Bloom filters keep it too: a collision there costs what a repeat does.

A seed in the old hash would not do: with multiplying and shifting alone, some differences cancel whatever the seed is.

**Cost.** Rows that go to a tail are hashed three times in place of once. A batch whose sensors all share a hash, a place, a time and a value still visits every leaf that has such rows:
400,000 of them, sent three times, took 11 s in the test, against 0.9 s for the other kind.

**Test.** `CollisionTest.readingsThatWereChosenToShareAHashHangNothing`, by value and by sensor.

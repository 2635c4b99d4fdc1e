# Two mistakes of a client got 500, and flooded the log

**Found by** independent tests of the limits and of queries.

**How it showed.** A property nested 498 deep with `format=geojson`, and `time_format=ppHHmm`, each got 500 and a stack trace in the log.

**Cause.** The reply nests a feature deeper than the writer allowed, and the JDK throws a `ClassCastException` for that pattern.

**Fix.** The writer allows three levels more than the reader. Whatever the second reading of a body finds wrong is a 400, as is that pattern. Any other fault is logged once in 10 s at most.

**Test.** `RequestMemoryTest.whatCannotBeRepeatedIsTheClientsMistake`.

# One row outside a token's area failed its batch

**Found by** an independent test of the clients. 0.6.0 has it too.

**How it showed.** A receiver with no fix sent 0, 0. Its write got 403 in spite of `on_error=skip`, and a `BatchWriter` then failed for good.

**Cause.** The area was checked after parsing, when rows no longer have their lines. So three senders each worked around it: InfluxDB's paths filtered the rows, the ingest halved each refused batch, and `import` read the area from the message.

**Fix.** The parser is given the area, and such a row is bad like any other, with its line. The first two workarounds are gone. `import` keeps its own, since it names the reading by sensor and time.

A lead beside it was real too. Under `--on-error fail`, `import` dropped the good rows above such a reading in its batch, and a pipe cannot give them again. It now stores them first. A second independent test found that a list's later datasets still lost theirs, so the fault now waits until the whole batch is sent.

**Cost.** A writer whose token has the wrong area altogether hears of it through `onRejected`, and not by a 403. The ingest needs upgraded nodes to get past such a row.

**Test.** `ScopeTest.underSkipARowOutsideTheAreaIsTheOnlyOneLeftOut` and `ImportAreaIT` fail without the fix.

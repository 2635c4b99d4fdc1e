# Two measurements were averaged together

0.6.0 replaced this fix and those of the stray lines: [declared measurements](../declared-measurements.md).

**Found by** an independent test of the stated limits.

**How it showed.** Speeds of 10 and temperatures of 90 went to one bucket, got 204, and averaged 50.

**Cause.** Line protocol's measurement was ignored, though with a field named `value` nothing else says what a line measures.

**Fix.** A line has a `Quantity`: the dataset's name if its field has that, and otherwise its measurement. An input's first good line settles it, and a line of another is bad.
Before a node stores the rows it claims that quantity for the dataset. The ledger keeps the first claim until the dataset is deleted, and any other gets 400.
`import` and the Kafka ingest send CSV, so they name the quantity in its `Content-Type`. `value=` and `constant=` say what the value is, and turn the check off.

**Not chosen.** Requiring the measurement to be the dataset's name needs no state, but would refuse every sound feed of `cars value=47`, and InfluxDB's clients drop a refused batch.
Never checking a field that is named like the dataset would still let `cars speed=10` join `coolant value=90`.

**Cost.** A new field in a dataset's record and a new kind of command, both at feature level 2. Until every node is upgraded, only each input by itself is checked.
A dataset's first such write runs one admin command, and each later one makes one more trip to the main loop. An input's first line takes the general reader. None of this was timed.
A claim stays if its write then fails. Backups do not carry it, so a restored dataset takes that of its next line, as does one from an earlier release.
One quantity under two measurements needs its field named like the dataset, or `value=value`.

**Test.** `QuantityTest.aLineOfAnotherQuantityIsBad` failed without the check of an input, and `OneQuantityIT` without the ledger's. `QuantityClaimsTest` has claims at once, and a deletion.
The case that first showed the bug now passes on a real node. `FeedFuzzTest` mixed `m speed=` with `m value=`, so its measurement is now `speed`.

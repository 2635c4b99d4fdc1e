# Keys with a tab or a line end stopped the ingest

**Found by** an independent test of the fixes to the Kafka ingest. [One of them](integer-key-becomes-a-garbled-sensor.md) had caused it, and no release had it.

**How it showed.** With `--sensor-from-key`, keys that ended in a carriage return gave exit 1 and the advice to give `--integer-keys`.

**Cause.** Every control character counted as binary.

**Fix.** Tabs and line ends count as text.

**Cost.** A few more numbers look like text, but the other keys of their topic outnumber them.

**Test.** `KafkaSoundRecordsIT.aKeyWithATabOrALineEndIsText`.

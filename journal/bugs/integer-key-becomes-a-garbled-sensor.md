# A binary key became a sensor of control characters

**Found by** an independent test of other programs' formats and services.

**How it showed.** Of 200 ships' numbers from Kafka's `IntegerSerializer`, 38 were stored under names such as `\x0cE5Z`, and all were committed.

**Cause.** A key was checked only for a leading zero and for UTF-8.

**Fix.** A key with any control character is no text. Some numbers still spell text by chance, so a batch's keys are looked at before any is stored, and ten more binary ones than others stop the ingest. `--integer-keys` reads the numbers.

**Cost.** Such a number can still pass among the first ten records of a topic that is read as it is written.

**Test.** `KafkaSoundRecordsIT.keysThatAreNumbersAreNeverTakenForText` fails without the fix.

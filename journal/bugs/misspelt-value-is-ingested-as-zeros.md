# The ingest stored zeros for a misspelt value

**Found by** an earlier check of the strict rules. It was then stated as a limit.

**How it showed.** Under `--missing zero` with a wrong `--value`, the ingest warned, stored 500 zeros and committed them. In a list under `skip`, one wrong name cost that dataset its readings with the status 0.

**Cause.** Without a schema a wrong name looks like a missing value, and only `import` waited for a first one.

**Fix.** The ingest commits nothing until each dataset has had a value, and under `zero` stores nothing. Its offsets remember that. See [the decision](../what-holds-an-offset.md).

**Cost.** A new group's first readings wait for one that has a value. A feed that never has one needs `--may-lack`.

**Test.** `KafkaSoundRecordsIT.aMisspeltValueIsNeverStoredAsZeros` and `stoppedCarsWaitForTheFirstValueOfTheirGroupOnly` fail without the fix.

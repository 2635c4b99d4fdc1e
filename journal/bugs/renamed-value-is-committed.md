# A run that met only a renamed value committed it

**Found by** an independent test of the fixes of input, against 0.6.0. It was never released.

**How it showed.** Under `skip`, a timer's second run met 200 records whose value had a new name. It committed them and exited with 0. 0.6.0 commits nothing and exits with 1.

**Cause.** Removing the count of lulls also removed 0.6.0's rule for a run with no value at all.

**Fix.** That rule is back, but for records whose value's field is there to be empty. See [the decision](../what-holds-an-offset.md#records-with-no-value).

**Cost.** A run wholly within a long lull of absent keys waits, as in 0.6.0.

**Test.** `KafkaMissingValuesIT.aRunThatMeetsOnlyARenamedValueCommitsNothing`.

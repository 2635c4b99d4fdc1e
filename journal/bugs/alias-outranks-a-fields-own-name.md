# An alias beat another field's own name

**Found by** an independent test of the ingest's fixes. It was never released.

**How it showed.** A schema had `timestamp`, and `received` with the alias `time`. All 30 readings got the time of `received`.

**Cause.** An alias yielded only to a field of exactly that name. It was then spelt as a key, and `time` ranks above `timestamp`.

**Fix.** An alias counts only for what no field of its record holds by its own name. That is judged for each dataset: with one mask for all, `soc` would have silenced the alias `speed`.

**Test.** `TypedFieldsTest.anAliasYieldsToAnyOwnNameOfItsFieldInItsDataset`.

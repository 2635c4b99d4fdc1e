# A stray line locked out a feed of another name

**Found by** an independent test of the fixes of input.

**How it showed.** After a restore, one `coolant value=` came first, and the feed of `cars value=` got 400. After an upgrade, one of `cars` and `trucks` did.

**Cause.** The first line spoke for readings that it knew nothing of.

**Fix.** A dataset that has readings before its first line keeps up to eight names (`Quantities`). It stops taking new ones at a line that is named like it, or once a node has had one name in ten different minutes (`QuantityTrials`).
No name that it has taken is refused later.

**Not chosen.** Checking nothing in such datasets would average any two measurements for ever. Backups could carry the quantity, but 0.5.0's folders cannot.

**Cost.** A stray measurement that comes in those minutes is averaged in, then and later, as in 0.5.0. A stray line and then the feed's first look just like the feed's first and then a stray one,
so no rule takes the second line of one pair and refuses that of the other. `aStrayLineIsRefusedJustAfterARestore` is expected to fail. The ledger's text for a quantity may now be a list.

**Test.** `QuantityClaimsTest.noFirstLineLocksTheFeedOutOfADatasetThatHasReadings` and `aLineThatIsNamedLikeSuchADatasetEndsItsTrialAtOnce`, seen to fail without the fix. The script now holds.

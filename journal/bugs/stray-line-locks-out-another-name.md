# A stray line locked out a feed of another name

**Found by** an independent test of the fixes of input.

**How it showed.** After a restore, one `coolant value=` came first, and the feed of `cars value=` got 400. After an upgrade, one of `cars` and `trucks` did.

**Cause.** The first line spoke for readings that it knew nothing of.

**Fix.** A dataset that has readings before its first line keeps up to eight names (`Quantities`). It stops taking new ones at a line that is named like it, or once a node has had one name three times over ten minutes (`QuantityTrials`).
It then keeps the names that a node has had in two different minutes.

**Not chosen.** Checking nothing in such datasets would average any two measurements for ever.

**Later.** A backup now [carries the quantity](stray-line-after-a-restore.md), which ends the doubt after a restore, though not after an upgrade.

**Cost.** A stray measurement that comes in those minutes is averaged in, as in 0.5.0, and later too if it came twice. Before this fix it was refused unless it came first. The lockout was judged worse, since it lasted until the dataset was deleted, and InfluxDB's clients drop what is refused. A stray line and then the feed's first look just like the feed's first and then a stray one,
so no rule takes the second line of one pair and refuses that of the other. `aStrayLineIsRefusedJustAfterAnUpgrade` is expected to fail. The ledger's text for a quantity may now be a list.

**Test.** `QuantityClaimsTest.noFirstLineLocksTheFeedOutOfADatasetThatHasReadings` and `aLineThatIsNamedLikeSuchADatasetEndsItsTrialAtOnce`, seen to fail without the fix. The script now holds.

**A second independent test** found that a feed of one write in five minutes stayed on trial for 45, since ten writes were counted and not the time. A review found that a stray name was kept for good. The first test above now has both cases, each seen to fail before its fix.

**A third** found that a slow feed behind a balancer was refused after the trial, since each node counted only its own minutes. A name's appearance in the ledger now counts as its first minute at every node: `aSlowFeedThatComesToAnotherNodeEachTimeIsKept`.

# One stray line locked the real feed out

**Found by** an independent test of the fixes of input.

**How it showed.** After an upgrade or a restore, `coolant value=90` reached the dataset `speed` first. Every later `speed value=10` got 400.

**Cause.** Any line could claim a dataset with no quantity, for good, whatever readings that held.

**Fix.** A claim that does not itself make the dataset is kept as a guess. It yields to the quantity that the dataset is named for.

**Not chosen.** Keeping no claim for such datasets would average any two measurements together in them for ever. The ledger does not know what their readings measured.

**Cost.** Lines that were taken under a guess stay among the later ones. That also goes for a dataset that was declared, and still empty, before its first line. A guess starts with `?` in the ledger.

**Later.** A feed of another name got [its own fix](stray-line-locks-out-another-name.md), and a guess is now kept only for an empty dataset.

**Test.** `QuantityClaimsTest.aStrayLineDoesNotLockOutWhatAnOlderDatasetIsNamedFor`, seen to fail without the fix. The case that first showed the bug now passes.

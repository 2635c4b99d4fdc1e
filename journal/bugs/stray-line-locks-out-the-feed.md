# One stray line locked the real feed out

**Found by** an independent test of the fixes of input.

**How it showed.** After an upgrade or a restore, `coolant value=90` reached the dataset `speed` first. Every later `speed value=10` got 400.

**Cause.** Any line could claim a dataset with no quantity, for good, whatever readings that held.

**Fix.** A claim that does not itself make the dataset is kept as a guess. It yields to the quantity that the dataset is named for.

**Not chosen.** Keeping no claim for such datasets would average any two measurements together in them for ever. The ledger does not know what their readings measured.

**Cost.** Lines that were taken under a guess stay among the later ones. That also goes for a dataset that was declared, and still empty, before its first line. A guess starts with `?` in the ledger.

**Still open.** A feed of another name, such as `cars value=`, is still refused after a stray line, until it names its field like the dataset or gives `value=value`. Backups could carry the quantity, and an admin could set it; neither was tried. `known-issues/stray-line-locks-out-another-name.py` shows it.

**Test.** `QuantityClaimsTest.aStrayLineDoesNotLockOutWhatAnOlderDatasetIsNamedFor`, seen to fail without the fix. The case that first showed the bug now passes.

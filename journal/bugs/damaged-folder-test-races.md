# `DamagedFolderIT` failed now and then

**Found by** a run of the planted bugs, in which it failed once for no planted reason.

**Cause.** The test was wrong. It flipped the ledger's last byte and expected the node to stop. A node that stops between a sync of `log` and one of `reach`
leaves a last record that was never acknowledged. Damage there looks like a tear, and the node rightly starts. With the last record of `reach` cut off, the test failed in just that way.

**Fix.** The test drops the records that `reach` does not count, and then flips the last byte as before. It passes with that cut too. Its assertions are unchanged.

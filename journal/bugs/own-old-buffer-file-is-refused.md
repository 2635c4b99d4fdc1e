# An upgraded node refused its own file of the buffer

**Found by** an independent test of the fixes of the ledger. No release has it.

**How it showed.** Just after an upgrade, one start of a lone node lacked a file that 0.5.0 had written, and rightly stopped. With the file put back, every start called it another fork's, and 70 readings were not served.

**Cause.** The notes [list the files of 0.5.0](files-of-another-fork.md) that a start takes over. The start that lacked the file wrote a list without it.

**Fix.** A start keeps the listed files that it does not find. And a first list is written only once the node has every chunk that the ledger places on it.

**What was not enough.** With the first half alone, the script still showed the bug. The upgrade's own start writes its note below level 2, with no list, so the first list came from the start that lacked the file.

**Cost.** A node that lacks chunks and has no list yet cannot tell another fork's file of 0.5.0 from its own.

**Tests.** `InventoryTest` and `MixedForksTest.butItsOwnIsTakenBackAfterAStartThatMissedIt`, which fail without the fix. The script holds.

# A pipe whose tag began late was refused

**Found by** an independent test of the fixes of input.

**How it showed.** With `--tag heading=bearing`, a pipe whose first 12,000 rows had no bearing stored nothing. The advice would have lost the later headings.

**Cause.** A pipe was judged by its first batch.

**Fix.** Its rows wait in memory until the key comes. It is refused at its end, or after a million rows with the advice to import a file.

**Cost.** The memory of those rows, which was not measured.

**Test.** `KeptTagsIT.aNamedKeyMayComeLateInAPipe`, seen to fail without the fix. The case that first showed the bug now passes.

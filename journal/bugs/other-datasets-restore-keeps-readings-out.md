# One dataset's broken restore kept another's readings out

**Found by** an independent test of [the rule for corrections](../a-reading-counts-from-its-first-run.md), which had caused it. No release has it.

**How it showed.** `heat` was erased by mistake, and the erasure was lifted. A restore of only `speed` broke off. A merge of the whole backup then exited with 0, and `heat` had 1 reading of 101.

**Cause.** A dataset with no mark was taken to have been finished before the others, so their first mark stood for it. But a run with `--dataset` had never touched it.

**Fix.** A mark says whether its run took all datasets, and only such a mark stands for the others. One of 0.6.0 does not say so, and a merge into a dataset with no mark is then a plain one, as it was in 0.6.0.
The first fix took any run of several datasets for one of all, and the same test found that `--series` may name two of three.

**What is left,** by reading: the mark also stands for a dataset that only a later backup has. The run says what it left out, and a second merge loads it.

**Test.** `regressions/other-datasets-restore-keeps-readings-out.py` and `two-series-restore-keeps-readings-out.py`, which failed without the fix.

# `backup FILE` replaced the only copy of a deleted dataset

**Found by** an independent test of the operator's tools.

**How it showed.** A feed made the name again, and the nightly job wrote 1 reading over 5,000.

**Cause.** A file had only names and a cut to compare.

**Fix.** A whole backup's catalog ends with the datasets' ids and the ledger's writers. Earlier readers pass over those bytes, where a new version would have closed the way back to 0.5.0. A file that has none is kept beside the new one.

**Cost.** The first backup after the upgrade leaves one `.old` file. Two files from nodes of 0.5.0 are still compared by name.

**Tests.** Both of `ReplacedBackupIT`. They fail on 0.5.0. The script holds.

# A mark that a backup carried undid that backup's correction

**Found by** an independent test of [the fix for finished restores](finished-restore-undoes-a-correction.md). No release had it.

**How it showed.** A deleted dataset's restore broke off, an hour was corrected, and a backup ran. A new cluster restored that backup, and finished with `--merge` as it was told to. The hour had 200 readings for 100.

**Cause.** The finishing run left out what the dataset's lifted erasures had taken, and asked only the cluster for those. A restore carries the mark and the corrections to a new cluster, but no lifted erasure.

**Fix.** A carried mark names the dataset that it came from, and the run also takes the repository's lifted erasures of that. The first fix searched the manifests for the mark, and so [mistook another attempt for it](../a-reading-counts-from-its-first-run.md).

**Cost.** None. It [does not reach](carried-file-undoes-a-correction.md) a file or a second repository.

**Test.** The script of this name, which showed the bug before the fix.

# A mark that a backup carried undid that backup's correction

**Found by** an independent test of [the fix for finished restores](finished-restore-undoes-a-correction.md). No release had it.

**How it showed.** A deleted dataset's restore broke off, an hour was corrected, and a backup ran. A new cluster restored that backup, and finished with `--merge` as it was told to. The hour had 200 readings for 100.

**Cause.** The finishing run left out what the dataset's lifted erasures had taken, and asked only the cluster for those. A restore carries the mark and the corrections to a new cluster, but no lifted erasure.

**Fix.** It also takes the repository's lifted erasures of each dataset that a backup saw with one of these marks.

**Cost.** If the repository has a lifted erasure, a finishing run reads each manifest from its own on. A broken restore of the same backup elsewhere can have the same mark, and then leaves those readings out too, and says so. Backups in files were not tried.

**Test.** The script of this name, which showed the bug before the fix.

# A mark that a file carried undoes that file's correction (open)

**Found by** reading, after [the same fault in a repository](carried-mark-undoes-a-correction.md). 0.6.0 has it too.

**How it showed.** A restore broke off, a whole hour was corrected, and a file was saved. A new cluster restored that file, and finished from the repository. The hour had 200 readings for 100.

**Cause.** A restore gives a new dataset no lifted erasure, and the run that finishes reads a backup that never knew it.

**Not fixed.** A rule with its sensors does not fit in a mark. The first restore would have to make and lift each such erasure in the new dataset, which may take a feed's readings, waits for every node, and adds two more steps at which it can break off.

**Test.** `known-issues/carried-file-undoes-a-correction.py`.

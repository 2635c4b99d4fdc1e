# `restore --merge` made a dataset again that was deleted during its check

**Found by** an independent test of the operator's tools.

**How it showed.** The restore exited with 0. The dataset was back with the deleted one's retention, and so with 1,000 of 301,000 readings.

**Cause.** The plan came from a listing before the check of the file, but listings were compared only after the datasets had been made.

**Fix.** Each listing is compared with the one before it, and the restore fails if a dataset has gone or is another.

**Test.** `InterruptedRestoreIT.soDoesAMergeIfThatComesWhileItChecksItsFile`.

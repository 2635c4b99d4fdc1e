# Open: a dataset answers while it is only partly restored

**Found by** the list of known limits.

**How it showed.** After a restore that exited with 1, a query got 200 with 10 of 20 readings.

**Cause.** A restore is a series of ordinary writes, so the cluster does not know that more are due.

**Not attempted.** A fix needs a time in the ledger, for each dataset, before which queries get 503; a command that lowers it as the restore goes on; and one by which the operator accepts a restore that cannot finish.
The commands' counts may also include a reading twice. The cluster's answers do not.

**Tests.** `known-issues/unfinished-restore-answers.py` is expected to fail.

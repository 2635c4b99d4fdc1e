# A forgotten `--absent` turned one lost disk into lost writes

**Found by** an independent test of the operator's tools.

**How it showed.** `--absent c` stayed in two files after c was replaced. Later b lost its disk while a lagged and c was paused. The two went on with 50 of 60 readings.

**Cause.** The roll call, the probation and a new leader's inquiry skipped the name for ever, whichever process had it.

**Fix.** The word is about [one start of that name](../an-operators-word.md), and is spent once the node hears from it or of a later one (`identity.Absent`).

**Cost.** A member that was down during the lost node's last start spends the word too, and so does one on an empty folder. `/readyz` then names the file to delete.

**Tests.** `AbsentTest`, with an empty disk and with disks from before and after the replacement.

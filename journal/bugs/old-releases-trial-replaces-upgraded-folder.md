# An upgraded node served a copy that had been tried on 0.5.0

**Found by** an independent test of the fixes of the ledger. No release has it.

**How it showed.** A lone node's folder was copied, and 0.5.0 was started once on the copy. The node was upgraded and took writes. Later it started on the copy, and counted 30 of 2,030 readings with no warning.
That took a reboot, or one failed start before.

**Cause.** The fix of [a stale copy of the voucher](stale-voucher-copy-stops-newest-folder.md) took the trial's registration for a sign that the node had gone back to 0.5.0, and forgot how far its log had got.

**Fix.** That fix is undone. Only an operator's word makes a node forget its log.

**Cost.** The older bug is open again. It is a refusal, where this was a wrong answer.

**Test.** `known-issues/old-releases-trial-replaces-upgraded-folder.py`, also with `--no-reboot`. It needs a built 0.5.0.
`EarlierReleasesTrialTest` needs none: it simulates the starts on a folder that 0.5.0 wrote. With the undone fix put back, both its cases count 630 of 830 readings.

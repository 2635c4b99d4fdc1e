# A read error that passed made two members write over their sound logs

**Found by** an independent test of [the wait for an unreadable log](start-exits-over-unreadable-log.md).

**How it showed.** Two of three restarted while `ledger/log` gave EIO for 15 s. Each replaced its log with a blank one, and nothing was served again.
Before that wait, the same happened if a supervisor restarted them within the error.

**Cause.** A log that could not be read counted as lost, and a member writes its log afresh as it wakes, before any leader has shown that the old one can be spared.

**Fix.** The file is renamed to `ledger/log-unreadable`, both by a start that stops waiting and by a running member that is about to replace it.
It is deleted once a leader sends the first entry, or tells the node that it is no member. Until then each start, and `recover`, reads it in place of the empty log.
A start that can read it takes it back. The member has acknowledged no entry meanwhile, so that is an old disk, which every start allows for.

**Cost.** One more name in the folder. While the kept file cannot be read, each start waits 10 s for it.

**What is left.** A running node does not take the log back, since its start has gone without the guards against trials that need the log. So after an error of over 10 s on a majority, nothing is served until they restart.
The README lists that, and `aMajorityServesWithNoRestartOnceALongErrorHasPassed` is expected to fail.

**Tests.** `UnreadableLogTest.aLongErrorOnAMajorityCostsNoLog` and `aKeptLogIsSalvaged`, and the script of this name.

# A read error that ended as the start gave up let a trial's folder into a pair

**Found by** an independent test of [the wait for an unreadable log](start-exits-over-unreadable-log.md).

**How it showed.** One of a pair started on a trial's folder, whose log gave EIO for just 10 s. The pair took the trial's history: 90 readings where it had 40.

**Cause.** The log was read twice. The start's last read failed, so it ran without the guards against trials. The member's read then succeeded, so it voted with the trial's log.

**Fix.** The start [moves the log aside](passing-read-error-destroys-two-logs.md) before it goes on, so its member finds none. Only a later start, which has those guards, takes it back.

**Cost.** None.

**What is left.** A file system that has no room even for a rename leaves the log in place, and the member reads it for itself. That was not tried.

**Tests.** `UnreadableLogTest.aLogThatWasGivenUpStaysSoForThatStart`, and the script of this name.

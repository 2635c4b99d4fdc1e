# A read error of 15 s stopped the cluster until a restart

**Found by** the simulation, and shown by an independent test of the known limits.

**How it showed.** Two members of three restarted while `ledger/log` gave EIO. Nothing was served after it had passed, and `/readyz` advised `recover` or `ledger/trusted`.

**Cause.** After 10 s a start set the log aside, and only the next start took it back.

**Fix.** The node tries the kept file every second until it has joined, and `/readyz` says so.

Giving the log to Raft alone would have brought back [an earlier bug](late-passing-read-error-lets-trial-into-pair.md), since the guards against trials are made from the log. So the node makes those again and takes a new start's number, and its peers must let it in anew.
Exiting would have been simpler, but needs a supervisor.

**Cost.** None.

**Tests.** `UnreadableLogTest`: `aMajorityServesWithNoRestartOnceALongErrorHasPassed`, `soItDoesWhateverItsSizeAndSaysWhyItWaits` and `aTrialsLogThatIsTakenBackIsKeptOutAsAtAStart`.

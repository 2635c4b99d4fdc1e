# A start exited over a bad sector in the ledger's log

**Found by** [reading the guarantees against the code](lost-notes-stop-an-upgraded-node.md).

**How it showed.** The first start that could not read `ledger/log` exited, and the next gave the log up. Without a supervisor the node stayed down.
With one, the second start came within seconds. So in the simulation an error that passed, on all three members, cost all their logs, and nothing was served again.

**Cause.** [The rule of two starts](bad-sector-stops-the-node.md) used the exit as its wait.

**Fix.** A start reads the log again each second, before it looks at the rest of its folder or speaks to a peer. If a read succeeds, it goes on as usual, with all its guards against trials.
After 10 s it leaves the mark that the first start left, and goes on just as the second did. A sole voter still stops then, and keeps its log.

Waiting in the member was the other way. By then the node has taken its folder for empty, so it would run without those guards even if the error passed.

**Cost.** A start that meets such an error takes up to 10 s longer. An error that lasts longer than that on two members, on disks that take writes meanwhile, counts as two lost disks. It did so without a supervisor too, until [the file was kept](passing-read-error-destroys-two-logs.md).

**What is left.** An error that begins between the start's read and the member's, a moment later, still ends that start. The next one repairs it.

**Tests.** `OwnFilesTest.aStartOutlivesABadSectorInItsLog`, which was expected to fail, and `UnreadableLogTest`.

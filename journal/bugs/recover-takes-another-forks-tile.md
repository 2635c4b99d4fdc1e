# `recover` gave a dataset a trial's tile

**Found by** an independent test of the fixes to repair and loss.

**How it showed.** One tile's folder came from a trial, or both `tiles` and `ledger` did. A live dataset got the trial's readings.

**Cause.** `SalvagedFolder` judged only whole parts. It also gave `tiles` any identity file that contradicted the ledger.

**Fix.** A tile whose manifest names an entry that the folder's chains contradict is read apart, as `unnamed-N`. The identity file goes with the buffer if only that part's note differs from the ledger's.

**A longer trial.** A tile or a file of the buffer is now held against the chains of all its fork's folders. One from beyond all of them is read apart if its folder has a voter's current log, and no such log ends with that entry's writer.
A sound file would have to be a whole change of leader ahead of its own node's log, and is then saved as `unnamed-N`.

**With no current log,** the notes stand in for it: a file from beyond all of them is read apart unless one ends with its writer.
That has a cost. A sound file is also saved as `unnamed-N`, and so without its tags, if it was written after a change of leader that no given folder has noted. Notes are about a second old, or up to 64 times that after a power loss. `recover` says so, and exits with 1.

**What is left.** By the code, a folder with neither log nor notes judges nothing, and an identity file still names the tiles if all three parts are a trial's.

**Tests.** Three cases of `MixedFolderTest` fail without the fix. So do `aTileOfALongerTrialIsReadApart`, `soIsAFileOfItsBuffer` and `soIsSuchATileInAFolderWithNoLog`.

# `recover` gave a dataset a trial's tile

**Found by** an independent test of the fixes to repair and loss.

**How it showed.** One tile's folder came from a trial, or both `tiles` and `ledger` did. A live dataset got the trial's readings.

**Cause.** `SalvagedFolder` judged only whole parts. It also gave `tiles` any identity file that contradicted the ledger.

**Fix.** A tile whose manifest names an entry that the folder's chains contradict is read apart, as `unnamed-N`. The identity file goes with the buffer if only that part's note differs from the ledger's.

**Still open.** A tile from beyond the end of every chain looks like a sound one beside an old ledger, so it keeps the live name. `MixedFolderTest.aTileOfALongerTrialIsReadApart` is expected to fail. By the code, an identity file also still names the tiles if all three parts are a trial's.

**Tests.** Three cases of `MixedFolderTest` fail without the fix.

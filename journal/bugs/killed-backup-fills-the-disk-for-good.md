# What a killed backup left made every later one fail

**Found by** an independent test of backups.

**How it showed.** 42 MiB of a killed run stayed, and three more runs found no room.

**Cause.** Leftovers were deleted only after a manifest was written.

**Fix.** A part that fails deletes its own objects. A run that cannot write also sweeps away what no finished part names. It announces the keys first, so a run that is still under way is either spared or fails.
Sweeping at every start was rejected on paper: a nightly timer would then ruin a first backup that takes days.

**Cost.** One run still fails. Finished parts of another `--parallel` stay until some backup ends well. Each backup lists the objects once more.

**Tests.** `BackupFaultsTest.whatAKilledRunLeftDoesNotFillTheStoreForGood` and `aRunBesideOneThatMakesRoomFailsOrIsSpared`. They fail on 0.5.0. The script holds.

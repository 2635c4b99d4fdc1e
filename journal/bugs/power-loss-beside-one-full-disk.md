# Nothing was served after a reboot beside a full disk

**Found by** an independent test of the fixes of full disks.

**How it showed.** One disk had no byte left for 45 s, and all three nodes rebooted. They served again once room was made, with nothing lost. 0.5.0 has it too.

**Cause.** A rebooted member needs answers from both others. One that could not write its log gave none. Nor could it store the others' new starts, since the room for that file served only once.

**Fix.** A member of three that cannot write its log answers a roll call from the log as it has read it. It still casts no vote, and its copy does not count.
`starts` is written over its room and then over itself, which needs no new block, and a start reads the room if the file is torn.

A member of five stays silent. The others can spare its answer, and with it they would wait for any entry that only it has.

**Cost.** None that was seen. By reading, a file system that copies on write has no such room, as [before](two-members-lose-every-byte.md). And the two still wait if the full one's log ends in an entry that both lack, until it has room (`twoServeThoughTheFullOnesLogIsLonger`, expected to fail). No fix of that has been tried. It would have to hand them the entry without leading.

**Test.** `FullDiskRebootTest.theOtherTwoServeAgain`, whose three cases fail without the fix. The script holds.

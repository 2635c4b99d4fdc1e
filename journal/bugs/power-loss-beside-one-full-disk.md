# Nothing is served after a reboot beside a full disk

**Open. No fix has been tried.**

**Found by** an independent test of the fixes of full disks.

**How it showed.** One disk had no byte left for 45 s, and all three nodes rebooted. They served again once room was made, with nothing lost. 0.5.0 has it too.

**Cause,** by reading. `Participant.onDiskFull` leaves that node with no `Member`, so it answers no roll call, which rebooted members need.

**To try.** Answer from the log, which it can still read.

**Test.** `known-issues/power-loss-beside-one-full-disk.py`, which is expected to fail.

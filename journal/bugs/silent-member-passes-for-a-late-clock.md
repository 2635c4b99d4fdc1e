# One wrong clock and one silent member let a horizon fall

**Found by** the simulation, with seed 2696.

**How it showed.** One member had been silent for a second, and was not yet down. Another's clock went back. Setting the same retention again then lowered the horizon by 76 ms,
though it may fall only if most clocks go back. Nothing was lost, and no dropped reading returned.

**Cause.** The leader took each member's clock from its last heartbeat. The silent member's old one thus counted as a second clock that was behind.

**Fix.** The clock by which a horizon falls allows for each heartbeat's age. The clocks by which it rises do not, so nothing is dropped sooner.
A heartbeat's time on the network is still not known, so one that comes late can do the same, by that much.

Ignoring every fall of under `down` was rejected: after the clocks had really gone back, a short retention would expire current readings.

**Cost.** None.

**Tests.** `RetentionTest.norBesideAMemberThatHasJustFallenSilent` failed before. `norBesideAMemberWhoseHeartbeatsComeLate` is expected to fail.

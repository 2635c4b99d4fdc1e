# A horizon falls to the time of an old heartbeat (open)

**Found by** seed 2696 of the simulation, as `RETENTION_IS_KEPT`: a horizon fell by 76 ms.

**Cause.** Setting a retention holds the horizon to the middle one of the members' clocks, as their last heartbeats show them. If one clock is behind and another member has just stopped, the middle one is that member's old heartbeat.
So the fall is at most the age of the heartbeat of a member that still counts as up. No reading is lost.

**Not fixed.** Nothing has been tried.

**Test.** `RetentionTest.settingItAgainLowersNoHorizonBesideOneWrongClockAndOnePausedMember`, which is expected to fail.

# A drain beside a hung member neither ended nor paused

**Found by** reading, and then staged in the simulation.

**How it showed.** Of four nodes, one was draining and a member's disk stood still. The drain waited for that member's copies for good.

**Cause.** The member stayed up, since only two other nodes took work. The drain went on, since three others were up.

**Fix.** The member counts the draining node as one that can take its place. It then counts as down, and that pauses the drain.

**Cost.** None.

**Test.** `StalledMemberTest.aDrainThatWaitsForAHungMemberIsPaused` failed before.

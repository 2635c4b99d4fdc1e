# Setting a retention while the clocks were unset switched it off

**Found by** reading, and then shown in the simulation and on three real nodes that started in 1970.

**How it showed.** A dataset kept 30 days. Setting any retention while most clocks showed 1970 put the horizon at 0. With the clocks set right, it had 57 years to make up.
With one machine gone, one such clock was enough for a longer retention. Nothing was lost: an early clock can only keep too much.

**Cause.** Only [the horizon's own fall](clocks-behind-end-a-retention.md) ignored unset clocks. A command's did not.

**Fix.** By an unset clock, a horizon falls only by as much as the retention grows, or to 0 if that is lifted. It never rises further than it did before, so nothing more is dropped.
A shorter retention leaves it in place, and it catches up once the clocks are right.

**A first retention** has no horizon to go by, and started at 0 for good. Now a horizon that no set clock has placed leaps once every running member's clock is set, by the earliest of them.
That trusts the clocks as setting it at that moment would, so all of them jumping from 1970 to a future year drops too much. Refusing the command would make `restore` fail, and going by the one clock that is set would trust a single one.

**Late heartbeats** made a horizon fall by their delay when one other clock went back. For a fall, the middle clock now gives way to the voters' agreed time, which rests on round trips, if that is up to 30 s later.

**Cost.** Where the clocks stay before 2025 and go back, only lifting the retention lowers the horizon to them.

**Tests.** `RetentionTest.norDoesARetentionThatIsSetWhileClocksAreUnset` and `norOneThatIsLengthenedBesideTheUnsetClockOfAPair` failed before.
So did `aFirstRetentionThatIsSetWhileClocksAreUnsetWorksOnceTheyAreRight` and `norBesideAMemberWhoseHeartbeatsComeLate`.

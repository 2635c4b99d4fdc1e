# Setting a retention while the clocks were unset switched it off

**Found by** reading, and then shown in the simulation and on three real nodes that started in 1970.

**How it showed.** A dataset kept 30 days. Setting any retention while most clocks showed 1970 put the horizon at 0. With the clocks set right, it had 57 years to make up.
With one machine gone, one such clock was enough for a longer retention. Nothing was lost: an early clock can only keep too much.

**Cause.** Only [the horizon's own fall](clocks-behind-end-a-retention.md) ignored unset clocks. A command's did not.

**Fix.** By an unset clock, a horizon falls only by as much as the retention grows, or to 0 if that is lifted. It never rises further than it did before, so nothing more is dropped.
A shorter retention leaves it in place, and it catches up once the clocks are right.

**What is left.** A dataset's first retention has no horizon to go by, and starts at 0. The status says so once the clocks are right, and setting it again ends that.

| option | why not |
| --- | --- |
| leap once the clocks are set | clocks that jump from 1970 to a wrong year would drop everything, unasked |
| go by the one clock that is set | no other agrees with it, and if it is ahead it drops everything |
| refuse the command | a cluster whose clocks are never set could have no retention, and `restore` would fail there |

**Cost.** Where the clocks stay before 2025 and go back, only lifting the retention lowers the horizon to them.

**Tests.** `RetentionTest.norDoesARetentionThatIsSetWhileClocksAreUnset` and `norOneThatIsLengthenedBesideTheUnsetClockOfAPair` failed before.
`aFirstRetentionThatIsSetWhileClocksAreUnsetWorksOnceTheyAreRight` is expected to fail.

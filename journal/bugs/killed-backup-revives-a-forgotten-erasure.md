# A backup kept a killed run's portions from before a forgotten erasure

**Found by** an independent test of the changes to erasing and recovery.

**How it showed.** A first backup was killed. An erasure was made, lifted and forgotten. The next backup topped up three portions and exited with 0. A restore gave 15,002 readings, where the cluster held 10,000.

**Cause.** Only the last manifest was held against the forgotten drop, and not what a killed run had left.

**Fix.** A portion with an object from before its dataset's forgotten drop is not adopted.

**Cost.** That portion is fetched again.

**Test.** `ErasedBackupsTest.aKilledRunsPartsFromBeforeAForgottenErasureAreFetchedAgain`.

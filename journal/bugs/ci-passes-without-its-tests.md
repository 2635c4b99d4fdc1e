# CI passed though a step ran none of its tests

**Found by** a run of `.ci/run` on a fresh clone.

**How it showed.** The step `cli` ran 0 of its 794 tests, once in 15 starts, and `.ci/run` exited with 0.

**Cause.** Surefire has a second JVM write the list of test classes to a file in `target/surefire`. If that file is missing it only warns, and runs nothing. Failsafe uses the same folder, empties it, and starts in the same module at the same moment. This was read in the runner's bytecode; the race itself was not staged.

**Fix.** Each run has a temporary folder of its own. And a step now fails unless every class that it was given has a report, whatever the cause.

**Cost.** None.

**Tests.** `require_reports` in `.ci/steps.sh` is the check. It was seen to fail for a class with no report.

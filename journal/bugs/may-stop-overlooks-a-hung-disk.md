# `--may-stop` said yes beside a hung disk

**Found by** an independent test of the fixes to repair and loss.

**How it showed.** One member of three could not sync its tiles. Another was allowed to stop, the buffer filled, and writes got 429.

**Cause.** `StopCheck` did not read the heartbeat's warning.

**Fix.** A node with that warning is at fault. It may itself still be stopped. The warning comes after ten times `down`.

**Test.** `MayStopTest.norOneOfThreeWhileAnothersDiskStandsStill` fails without the fix.

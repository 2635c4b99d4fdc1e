# `--may-stop` refused in a healthy cluster with `down=30s`

**Found by** an independent test of the fixes to repair and loss.

**How it showed.** It said that a node would reach no majority. 0.5.0 did not have this.

**Cause.** A node tells of its earlier pings, so it must be asked twice. The pause between grew with `down`, and the time allowed did not.

**Fix.** The pause is at most a fifth of that time.

**Tests.** `MayStopTest.aHealthyClusterSaysYesHoweverLongANodeTakesToCountAsDown` fails with the old pause, by getting no verdict in time. `known-issues/may-stop-refuses-with-a-long-down.py` first showed it, and needs a quiet machine.

# `--may-stop` overlooked a dead node that held nothing

**Found by** an independent test of the operator's tools.

**How it showed.** It said yes while a fourth node was down.

**Cause.** Having no duty stood in for being drained.

**Fix.** Only a draining node without a duty is passed over.

**Cost.** A node that is removed without a drain holds up the next stop until it is given up.

**Tests.** `MayStopTest.norWhileANodeThatHoldsNothingIsDown` fails on 0.5.0.

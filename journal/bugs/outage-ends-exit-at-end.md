# An outage of Kafka ended `--exit-at-end`

**Found by** independent reading of the code.

**How it showed.** A run that waited for an open transaction exited with 1 while the broker was down.

**Cause.** `End.isReached` was the one question whose time-out was not outwaited.

**Fix.** It is asked again, like the others.

**Test.** `KafkaOutageIT`, seen to fail without the fix.

# Lengthening a retention dropped readings without asking

**Found by** an independent test of the operator's tools.

**How it showed.** After an outage the horizon lags. `gridfold retention` with the same or a longer age moved it at once, dropped 1,000 readings, and asked nothing.

**Cause.** The command counted the readings at risk, but asked only if the new retention was shorter.

**Fix.** It asks whenever that count is not zero. A script that sets the same retention again now needs `--yes`, since that drops up to one step early.

**Test.** `RetentionIT.aLongerRetentionAsksBeforeItDropsWhatAnOutageHasSpared`.

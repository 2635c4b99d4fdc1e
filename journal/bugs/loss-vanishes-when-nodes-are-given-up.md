# A named loss lapsed whenever a holder started

**Found by** an independent test of the operator's tools.

**How it showed.** `accept-loss` said "No readings are lost." just as the lost nodes were given up, while queries got 503.

**Cause.** The hold was judged afresh from each heartbeat. A holder that was replaying or opening its files looked like one that might have the readings, and a stream's new replica that had checked nothing looked whole.

**Fix.** A named loss stands until some holder shows the readings. Every node reports which of the ledger's missing chunks it lacks, and older heartbeats change nothing. A tile that needs a missing chunk and has no running copy is named at once. The acceptance keeps the strict test, and also waits while any other tile may be about to join the loss.

**Cost.** An acceptance that comes while a new holder replays can get 503, and must be sent again.

**Tests.** `LastCopyTest.aLossStaysNamedWhileHoldersAreAddedAndRestart` and `soDoesThatOfAWholeTile` look at every cut, and fail on 0.5.0.

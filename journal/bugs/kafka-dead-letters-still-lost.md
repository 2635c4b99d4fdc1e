# Dead letters were lost if their file was deleted during an append

**Found by** an independent test of the fix for [moved dead letters](kafka-dead-letters-moved.md), and by reading.

**How it showed.** With slow syncs, 32 of 13,000 lines were in no file after 18 moves by copy and deletion. And a link in the folder that could not be followed ended the ingest after a move.

**Cause.** `write` repeated only its own lines in the new file, and then remembered that file, so the move was never seen. The search of the folder followed links.

**Fix.** `write` itself puts the recent lines into any file other than the one that has them. The search follows no link.

**Cost.** A rename that falls within an append repeats the last 5 seconds' lines too.

**Tests.** In `DeadLettersTest`: `aDeletionDuringAnAppendLosesNoEarlierLine` and `aLinkThatLeadsNowhereDoesNotEndTheIngest`.

# `chaos` counted less than clients saw

**Found by** a reading of its checks against its records.

**How it showed.** A run that held back 39,774 queries had none of them in any check. `writes-go-on` passed with one acknowledgement in each
5.5 s, however many were refused, and writes that were held back were not even recorded. Behind `--url`, `nodes-stay-up` was `kept` if the cluster ended whole.

**Cause.** The checks looked only at requests that were sent, and at acknowledgements.

**Fix.** A query is held back only while every node has its limit waiting, those that owe answers included, so it counts as unanswered. The
backfill's reads are left out: only four may wait on a node, for the checker's sake. Every failed or held-back write of a duty is counted in the report.
The guarantees allow single ones and a few seconds of them, so `writes-go-on` breaks once failures follow within a second of each other for over five.
Behind `--url`, `nodes-stay-up` is `not tried`.

A limit on the share of failed writes would depend on the length of the fault, and on the clients' retries.

**Left.** Behind `--url` nothing says which node was at fault, so duties cannot be judged there. The report has the seconds of each failure.

**Tests.** `CheckerTest`: `aQueryThatWasHeldBackCountsAsUnanswered`, `writesMayFailForSecondsButNotOnAndOn`,
`everyFailedWriteIsCountedThoughSingleOnesAreLawful` and `aRunThatKnowsNoFaultsDoesNotSayThatNodesStayedUp`.

# Two folders from a trial replaced the history of five members

**Found by** an independent test of [the rule for trials](../one-witness-is-not-enough.md), and then stated as a limit.

**How it showed.** A trial ran on copies of three members of five, at other addresses. Two of its folders were put into the live cluster, and all five answered from the trial's history.

**Cause.** The trial had no start of the two that it left out, so they saw nothing amiss, and made four of five with its folders. If it had run long enough to drop them, its ledger had three members, and two witnesses were a majority of that.

**Fix.** A ledger that starts at other addresses forgets those of the nodes that do not come along. A folder of five members now tells such a member so, which holds it to the same count of witnesses, unless it has moved too or has seen more. That count is now a majority of the larger of the two ledgers.
The greeting keeps its layout, and 0.6.0 takes the mark for a foreign start.

By reading, the first sketch stopped five sound nodes if they lost power just after a real move. Hence the two exceptions.

**Cost.** A member that was away while the others moved, and keeps its own address, needs three of their folders or a node that serves, where two would do.

**What is left.** A trial at the live addresses leaves no such mark. Its two folders, beside the two that it left out, are then just those of a cluster whose fifth member is dead, which must serve.

**Tests.** `EarlyTrialTest.norFromTwoFoldersOfATrialOfThree`, and the script of this name.

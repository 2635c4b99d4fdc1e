# After a move, `/readyz` advised emptying a sound folder

**Found by** an independent test of [the fix for two folders from a trial](two-trial-folders-outvote-five.md), which had caused it.

**How it showed.** Three members of five moved and took writes. Two of them then ran with the two that had stayed, and nothing was served. `/readyz` spoke of a start that there had never been.

**Cause.** The wait is that fix's cost, but it had the words of another wait, and no row in the manual.

**Fix.** It has its own sentence and row, with a step for when the third is lost: a member that moves too follows at once, and no folder is emptied.

**What is left.** The wait. The four folders are just those of two live members and two from a trial, where serving would replace the history. So undoing it would bring back a loss.

**Tests.** `EarlyTrialTest.thoseThatWereLeftOutNameBothCauses`. The script `left-out-member-follows-a-move` takes the step, and the script of this name shows the wait.

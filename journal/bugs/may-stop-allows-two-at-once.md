# `--may-stop` allowed two nodes at once

**Found by** reading. It was a stated limit.

**How it showed.** Two scripts asked about two of three nodes, and both got a yes.

**Cause.** A node that is about to stop still answers, and nothing remembered the yes.

**Fix.** A check that finds no obstacle asks the leader and then each other voter for the node's turn (`StopTurns`). A turn lasts 30 seconds from each yes, or until that node has restarted.
A node that has been asked about for 30 seconds goes before a renewal, so one who keeps asking holds up no other for good.

| option | why not |
| --- | --- |
| refuse only questions that overlap | the second script may ask just after the first has its yes |
| ask all voters at once | two questions split them, and both then wait |
| ask only the leader, which tells the others | it was built first. An independent check pointed out that a restarted leader gives a second yes, which `itOutlivesTheRestartsOfBothOtherNodes` then showed |
| keep the turn in the ledger | a read token would write entries, and a full disk would stop the answer |

**Cost.** A script that asks about every node in a row gets a yes only for the first. Each other node that is being polled can delay an operator by a minute. Two new messages, at feature level 2.

**What is left.** Nothing makes a script stop its node within the 30 seconds. A turn is forgotten if every voter restarts within those seconds.

**Tests.** `MayStopTest.norTwoThatAreAskedAboutAtOnce` failed before. `aYesOutlivesItsLeaderAndEndsWithTheRestart` and `oneWhoKeepsAskingHoldsUpNoOtherForLong` cover the rest.

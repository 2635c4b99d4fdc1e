# Running nodes that must not serve

Three known issues said that most nodes ran and nothing was served. Each became a stated limit, since the nodes see just what they see in a history where serving would be wrong.

## A dropped member cannot stand in

The ledger has dropped X, and is the pair A and B. B is then out of reach, and X returns.

1. B is dead. It would be safe for A and X to go on.
2. B is only cut off. A and B had acknowledged a write, and A has since rebooted on a disk from before it. A and X would answer without it.

A voucher would tell these apart while A has not rebooted, so we looked at letting a vouched A take X back without B. But a pair promises that either may return on an old disk and ask only the other.
If A and X go on, X stops, and A reboots on its disk from the time of the pair, then A and B see a pair after a power cut, which must serve, and they lack what A and X wrote.
So a ledger can bear a reboot while X is long gone, or let X stand in, and not both. The study of the ledger measured the same trade, in seeds of 20 that served:

| case | with the pair | without |
| --- | --- | --- |
| X is long gone, B is lost, and X returns | 0 | 20 |
| X is long gone, and B loses power | 20 | 0 |

0.4.1 promises the second row, so the first is the limit. Its way out is to start B's name on an empty folder. Five machines meet it only after three have gone.
`aDroppedMemberThatReturnsDoesNotStandInForALostOne` asserts the refusal and the way out.

The script `certificates-a-minute-apart` was the same history. X was dropped because its certificate had ended. A minute later the others' ended, and B crashed and could open no new connection.
Keeping X's vote would have needed knowledge of B's crash, and would give up the second row for every ended certificate. Letting B in would accept an ended certificate. The script is gone, and `ended-node-stays-out-when-needed` still covers ends that come before the drop.

## Members whose outsiders have all moved

Most members have rebooted, and every other node has a new address and only seeds that lead to no member.
The members see what [former members on old disks](what-no-start-can-tell.md) see, and must wait for an outsider. The outsiders see what copies for a trial see, and must not call the addresses that they remember.
[The bug's entry](bugs/moved-outsiders-never-found-the-members.md) has the options. One seed that is a member ends the wait, and `ifTheyAreGivenOnlyEachOtherTheMembersWaitUntilOneIsGivenAMember` asserts both.

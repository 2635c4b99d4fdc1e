# An old ledger never asked the nodes outside it

**Found by** the consensus storms, and by reading.

**How it showed.** All in the simulation, with 12 readings or more acknowledged:

| case | before | now |
| --- | --- | --- |
| A lone founder, whose cluster had grown to three, started on an older folder | it answered at an older cut, and began a second history | it stops before it answers |
| The same, with a folder from before the growth | the same, for good | it stops once another node speaks to it |
| A copy of that founder's folder started beside it | no write was acknowledged any more | the copy answers nothing |
| Of three former members one had been away, and two had old disks, or one an old and one an empty disk | an export at cut 18, after a reply with cut 44 | they refuse, and say why |
| A lone founder's whole `ledger` folder was gone | it waited for good | it stops, and names the file |

**Cause.** A start asked only its fellow members. The other nodes follow the ledger and store its members, so they knew better, but nobody asked them.

**Fix.** `node.Revival`. A new leader whose fresh-cut rounds have stalled writes no entry until it has asked the nodes in its map for their newest cut and members.
Without an entry no start is registered, so nothing is answered. It goes on when all have answered, when one has a round that has just ended, or a second after the first of them has answered, which it does once it has read its folder.
It holds for good if one knows more. A sole member stops instead, since nobody can have deposed it.

A leader that hears none of them for two seconds hands over to the next member. At first it did not, and an independent test found that the cluster then waited for good if they had new addresses that only a seed knew.

It needs no answer where the cluster must heal without one: if the nodes outside are all on one machine, or the folder is a copy at new addresses.

| option | why not |
| --- | --- |
| Each member asks before it registers, and holds the answers against its registration | While its log is replayed, it does not know who the others are. And the leader's own entries meanwhile lengthen the old ledger until it seems long enough |
| Read the cut in `Follow`, with no new message | It names no cluster, so the nodes of a lost cluster would stop a new founder. It now only prompts the question |
| Wait for every node | One dead node would stop a cluster of a thousand |
| Stop every leader that is behind | One that was paused just after its election is behind too, and no node may exit for that |

**Cost.** After a restart of most members the first entry waits for one round trip, or for a second if some node is away. Members whose outsiders are all lost for good, on two machines or more, now need
`--absent`, and so does a lone founder that has lost all its others. Clusters with no node outside the ledger send nothing new. 0.4.0 ignores `AskSeen`, and its answer to a ping counts after that second.

**Why the wait stays.** Three members that have restarted and reach nobody else see the same disks and messages whether the others are merely away, or replaced them long ago.
So they must serve in both cases, as 0.4.0 did, or in neither. Serving in the second is a stale answer, and waiting in the first costs only time. A time limit would bring the stale answer back, only later.
`RevivalTest.restartedMembersServeWhileAllOtherNodesAreAway` is expected to fail, and `twoOldDisksReviveNoFormerLedgerWhoseSuccessorsAreOutOfReach` is its twin.

**What is left** [cannot be fixed](old-disks-that-nothing-can-tell.md).

**Tests.** `RevivalTest`. Its first test is the earlier `twoOldDisksReviveNoFormerLedger`, which now stages what is left.

# A member that could never vote was never replaced

**Found by** an independent test of [the hand-over](leader-drops-sound-member.md), with firewall rules.

**How it showed.** A member restarted with no link to the leader. The lead went to the third member, and the restarted one stayed `catching_up` for good, since it
must hear from both others before it votes. A spare node stood by, but the next crash stopped the cluster.

**Cause.** A node was up as long as its heartbeats reached the leader. That says nothing of whether it can work. The hand-over made it likelier, as it moves the lead to where they arrive.

**Fix.** `control.Isolation`. A node whose fresh-cut rounds have stalled for four times `down` pings the voters. If after another `down` those that answer are no majority, it withholds its heartbeats
until they are. It counts itself only if it counts in rounds. The leader then marks it down, gives it up, and replaces or drops it as it would any silent node.
It still answers pings, so the lead stays where it is. Once replaced, it reaches two of the three members, and is up again.

| option | why not |
| --- | --- |
| Do not hand over for such a node | The same state comes about when the one link left is the leader's |
| Withhold heartbeats whenever rounds stall | Under overload they stall on sound nodes too |
| Wait only twice `down` | Tried. A member whose link came up a few seconds after its start was down, not catching up, and `HealingTest` failed |
| A flag in the heartbeat | It changes a message's layout |
| The leader gives up a voter that has long not counted | It does nothing for [a node outside the ledger](half-cut-node-keeps-its-copies.md) |

**The pair's safety** ([a ledger of two](../a-ledger-of-two.md)) is untouched: to the others this is a loss of heartbeats, which may happen at any time.

**Cost.** Such a node is down about 20 s after the fault, where a dead one is after 3 s. A node that is out of touch pings the voters with each heartbeat. The status shows it as `down`, and only its own log names the links.

**Tests.** `DeafLeaderTest.aMemberThatRestartsAndCannotVoteIsReplaced` and `orDroppedIfNoNodeCanReplaceIt`.

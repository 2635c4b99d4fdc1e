# A failed deletion took later readings

0.6.0 replaced this fix: [a deletion yields to writes](../a-deletion-yields-to-writes.md).

**Found by** an independent test of the stated limits, on real nodes.

**How it showed.** `delete` exited with 1 at a paused node, which ran it on waking and took 500 later readings.

**Cause.** The admin cut orders a deletion against commands, not against writes.

**Fix.** The leader runs a command that drops readings only if it wrote the named cut in the last 5 s, by both its clocks. Otherwise it raises the admin cut, which voids it. With `Gridfold-Meant-At` that cut is the client's own admin cut, so the usual 409 and resend renew it. Other clients are refused for 5 s after a stall. The commands wait 6 s before they report a failure in doubt.

**A plain request that a proxy held** stayed open at first. The gateway dated it on arrival, since its header named only the last command, which may be a year old. Replies now name the node's newest confirmed cut instead, so the header dates the request. It expires like the others, but only if a tile of its dataset has been written or made since that cut. The empty entry is gone.

**What lost.** Letting every plain request expire by the old header: each first try would get 409, which programs for 0.5.0 need not expect when no other command runs. That was not built. Counting a jump of the wall clock as a stall refused sound retentions in two cases of `RetentionTest`.

**Cost.** Often one more request, and 6 s for a failure. Under a feed, a person who copies the number from a 428 by hand has 5 s.

**What is left.** A leader whose two clocks both stand still (`FrozenLeaderTest`, expected to fail): it has the same bytes at the same times as for a request that was just sent. A cluster in which a node still runs 0.5.0, as an independent test showed. That node gives the request a fresh cut when it wakes, so no newer leader can tell.

**A deletion in two requests** was built for the frozen leader, and undone. A command expired whenever its dataset had been written since its cut, whatever the clocks said.
The leader then cut no chunks until the next command, for 1 s at most, so that the resend would find no later write. That passed `FrozenLeaderTest`, and failed one case of `AdminCommandsTest`.
On three simulated nodes, with a write every 50 ms to each of two datasets:

| from fetching the admin cut to the request | requests needed, before and with it | slowest write to the other dataset |
| --- | --- | --- |
| 0.1 s | 1, 2 | 12 ms, 107 ms |
| 0.5 s | 1, 2 | 11 ms, 509 ms |
| 1.5 s | 1, none of 10 ran | 12 ms, 1,021 ms |

**Closing only that dataset** was built next, in about 20 lines, and not kept. A command with `Gridfold-Meant-At` expired whenever its dataset had been written since its cut.
The leader then told every gateway to hold that dataset's writes until the next command on it, for 3 s at most. That must be less than the 3.5 s in which a write is answered.
A frozen lone node then refused the old deletion, and `AdminCommandsTest` passed. With the same feed, a deletion and a shorter retention gave about the same:

| from fetching the admin cut to the request | requests needed, before and with it | slowest write to that dataset | to the other |
| --- | --- | --- | --- |
| 0.1 s | 1, 2 | 22 ms, 74 ms | 12 ms, 12 ms |
| 0.5 s | 1, 2 | 41 ms, 491 ms | 12 ms, 12 ms |
| 1.5 s | 1, 3 | 42 ms, 2,989 ms | 12 ms, 12 ms |
| 4 s | 1, none of 10 ran | 42 ms, 3,002 ms | 12 ms, 22 ms |
| 0.1 s, and the client does not send again | 1, it never runs | 22 ms, 2,970 ms | 12 ms, 12 ms |

In the last case with 400,000 readings a second, 24 writes of 20,000 readings were refused, where none had been. So a command that is given up, or comes by a slow link, would stop a sound cluster's feed.

It also leaves `FrozenLeaderTest` failing, whose request is plain. Holding plain requests to the same rule refuses that one, and fails `aPlainDeletionRunsAtOnceUnderAFeedAndAtLeisureBesideOne`.
No rule can pass both: with and without the frozen minute, a lone node gets the same requests at the same times by its clocks, and runs the deletion at the same cut. And programs for 0.5.0 need not expect a 409 when no other command has run.

**Not built:** a deletion that drops only the rows up to its named cut. It would need no clock and hold up no write, but could serve only requests whose cut was fetched for them. Each tile would have to drop rows by their cut, which is a change of the store.

**Test.** `AdminCommandsTest.whatLayAtAPausedNodeDropsNoLaterReadings` and the two after it. `soDoesADeletionJustAfterAStall` asserted the old limit, and now sends the header. `aPlainDeletionThatAProxyHeldDropsNoLaterReadings` was expected to fail, and passes. Both forms of the script hold.

# A failed deletion took later readings

**Found by** an independent test of the stated limits, on real nodes.

**How it showed.** `delete` exited with 1 at a paused node, which ran it on waking and took 500 later readings.

**Cause.** The admin cut orders a deletion against commands, not against writes.

**Fix.** The leader runs a command that drops readings only if it wrote the named cut in the last 5 s, by both its clocks. Otherwise it raises the admin cut, which voids it. With `Gridfold-Meant-At` that cut is the client's own admin cut, so the usual 409 and resend renew it. For other clients the gateway asks for an empty entry, and refuses for 5 s after a stall. The commands wait 6 s before they report a failure in doubt.

**What lost.** Counting a jump of the wall clock as a stall refused sound retentions in two cases of `RetentionTest`.

**Cost.** One more entry, often one more request, and 6 s for a failure.

**What is left.** A plain client's request that is held outside a paused process: `aPlainDeletionThatAProxyHeldDropsNoLaterReadings` shows it, and is expected to fail. A leader whose two clocks both stand still. A cluster in which a node still runs 0.5.0, as an independent test showed. That node gives the request a fresh cut when it wakes, so no newer leader can tell.

**Test.** `AdminCommandsTest.whatLayAtAPausedNodeDropsNoLaterReadings` and the two after it. `soDoesADeletionJustAfterAStall` asserted the old limit, and now sends the header. `SalvageTest.aChangeThatWasNeverCommittedDropsNothing` now lets the empty entry pass before it cuts the leader off. Both forms of the script hold.

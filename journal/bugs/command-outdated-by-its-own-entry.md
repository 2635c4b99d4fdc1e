# After a stall, a deletion was refused for its own entry

**Found by** a lead from a fault test, which the simulation and real nodes then repeated every time.

**How it showed.** A node was paused for 2.5 s. A `DELETE` that it got next ran, but the reply was 503, with "an admin command has run since; send it again".
No other had run. A longer retention did the same, and so did a `PUT` of a dataset whose horizon had once fallen. A client that sent the deletion again could take newer readings with it.

**Cause.** [For 5 s after a stall](nginx-repeats-delete.md), a write is refused if its dataset has since been deleted or its horizon has fallen. That check also ran on every waiting command,
before the one that sees that the command has run. So the command's own entry counted against it.

**Fix.** The check is left to the creation of a missing dataset, which alone is sent again past such an entry. Any other command ends at the first entry that concerns its dataset, or at a snapshot.
The check on its arrival is unchanged.

**What stays, as the reference says.** If another command has run since the stall began, a new one with no header gets 503 for those 5 s, and does not run. It looks just like one that lay in a socket.
Counting only commands on the same dataset would not do: one that got 404 leaves no name in the ledger.

**Cost.** None. 0.4.0 did not have the bug.

**Tests.** `AdminCommandsTest.soDoesADeletionJustAfterAStall` and `andALongerRetentionOrACreationThatChangesNothing` failed before. `aDeletionThatWasUnderWayAtAStallDoesNotRunAfterItsCopyHas` holds what must not change.

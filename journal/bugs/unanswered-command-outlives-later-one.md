# An admin command with no reply ran after a later one, though it named its admin cut

**Found by** an independent test of the core, with one member's messages to the leader 2 s late.

**How it showed.** A client gave a creation up after a second, and deleted the dataset through another node, which gave 404. The dataset then appeared.
A deletion that was given up likewise ran after a later command on another dataset.

**Cause.** The admin cut was checked once, on arrival. When another command's entry voided the one on its way, the gateway renewed it, as it does for a client that still waits.
By reading, it also went on renewing a command whose connection was evicted with a 503.

**Fix.** A command that has named an admin cut is never renewed: it gets 409, as the reference says, or 503 if a snapshot hides whether it ran. A command ends with its refusal.
Ending it when the client hangs up would not do, since a node that is cut off from the client does not see that.

**Cost.** Commands that cross get 409 more often. The Java client and the commands send them again.

**Tests.** `AdminCommandsTest.aCommandThatNamedItsAdminCutIsOvertakenByAnyOther` and `EvictionTest.anAdminCommandThatGets503IsNotPursued`, which both failed before.

# A suspended machine ran a deletion that had lain there

**Found by** reading.

**How it showed.** In the simulation, a deletion with no admin cut ran when the node woke, after its copy had run elsewhere, and took an acknowledged reading with it.

**Cause.** `Stalls` watched only the monotonic clock, which leaves out a suspension.

**Fix.** A jump ahead of the wall clock also begins a doubt. It ends as soon as a fresh cut shows that no command was missed. Without that, a clock that was merely set, and a command
just after it, cost the next write a 503. The admin cut of a doubt is now the one just before the stall, and no longer that of the last tick.

**Open.** A machine whose wall clock has stood still too cannot tell by itself, and only `Gridfold-Admin-Cut` covers that. It hears the members' clocks within a second,
but may have run the request by then, and an entry of the ledger bears no time that would show its age. `AdminCommandsTest.norOneThatLayAtAMachineWhoseClocksAllStoodStill` is expected to fail.

**Cost.** None that was seen.

**Test.** `AdminCommandsTest.norDoesOneThatLayAtASuspendedMachine`.

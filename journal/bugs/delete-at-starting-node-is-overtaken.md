# A deletion that began at a starting node got a false 412

**Found by** an independent test of [the fix of outdated deletions](command-resends-outdated-deletion.md), whose page has the cause and the fix under "What went wrong". No release had it.

**How it showed.** `gridfold delete` was refused as overtaken, though no other command had run.

**Test.** `GridfoldTest.aDeletionThatBeginsAtAStartingNodeIsNotOvertaken`.

# A pause shuffled a simulated loop

**Found by** a sweep of foundings.

**How it showed.** A node stopped for "different forks", in 4 of 2,000 runs of `RoughFoundingTest`.

**Cause.** The simulator's, as was suspected. Tasks that are handed to a loop after a slow sync are timed events, and the end of a pause shuffles those. Cuts so reached the view out of order, which no real loop allows.

**Fix.** Each such event runs the earliest of those tasks. No random draw has changed.

**Test.** `WorldTest.soItDoesForWhatASlowSyncHeldUp` fails without the fix. No node stopped in 4,000 foundings with it.

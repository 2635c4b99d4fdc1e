# After a power loss, the last node to catch up rehearsed for the others

**Found by** `RehearsalTest.afterAPowerLossNoNodeWaitsForAnother`, when new messages shifted its timing. Without them it failed for 6 of 30 seeds.

**How it showed.** A node that caught up a moment after its peers stayed unready, though they were as cold as it was.

**Cause.** A peer showed its searches as soon as it was ready.

**Fix.** It shows them only to a node that registered after the peer was first ready. None of 60 seeds then failed. A rule of two seconds since that moment also passed, but spared a node that crashed just after a start.

**Test.** The same, which now loses power ten times.

# A test of the map raced with its neighbours

**Found by** reading the tests for failures by chance. It had not been seen to fail.

**Cause.** The test was wrong. It fetched an admin cut, sent one deletion with it, and ignored the reply. Five other tests run beside it and create datasets, and any creation in between [outdates that cut](../../docs/reference.md#late-requests).
The deletion then gets 409, and the test waits in vain for its chart to start again. With a creation forced into that gap, it failed in just that way.

**Fix.** The deletion is sent again when the node asks for a newer admin cut, and fails on any other refusal. Writes and declarations shared that step at first, which was looser: they must now be taken at once.
The test passes with the forced creation too. What it asserts of the page is unchanged, and its plain write after the deletion must still be taken at once.

# A scan that had ended held up an erasure

**How it showed.** `ErasuresTest.atTheVeryCutThatSaysDoneNoFileHasTheId` timed out once tiles were divided at other moments. One node kept a version from before the drop, for a hand-over that was long over.

**Cause.** A scan's end had overtaken its request to hold. The node then pinned the version for nobody, until the lease ran out after 30 s. An erasure is not done while such a version is held.

**Fix.** A node remembers ended scans for a request's time, and ignores their late messages.

**A wrong guess** was that the pin belonged to another dataset. It did not, but any dataset's export did hold up every erasure. Now only the same dataset's does. That change has no test of its own.

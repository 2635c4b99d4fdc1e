# A colon in the start cache's path stopped the node

**Found by** an independent test of the operator's tools.

**How it showed.** Once a cache had been made in such a folder, the JVM exited: "Option AOTCache must specify a single file name".

**Cause.** Java takes the colon for a separator, and has no escape for it.

**Fix.** The launcher passes over such a folder, as over any that it cannot use, and `prepare` says why. A release that is itself unpacked under a colon cannot run at all, for the same reason, and now says so.

**Cost.** Such a node starts without a cache.

**Test.** The end of `StartCacheIT.nodesThatStartTogetherMakeOneCacheWhichIsUsedOnlyWhileItIsSound`.

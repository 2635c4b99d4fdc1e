# A folder that was reached through a link lost its tag

**Found by** an independent test of imports.

**How it showed.** `latest` led to `class=truck/day=5`, and its readings had a null class.

**Cause.** Only the path as it was spelt was read.

**Fix.** The real path's folders count too. The spelt one wins, so what 0.6.0 tagged stays as it was.

**Cost.** Nothing.

**Test.** `PartedTableTest.aLinkLeadsIntoItsFolders`.

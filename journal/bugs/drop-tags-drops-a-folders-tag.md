# `--drop-tags` dropped a declared tag that a folder gave

**Found by** an independent test of clients.

**How it showed.** The advised option left all readings below `class=truck` with a null class.

**Cause.** A mask was left from the time when folders' tags were refused.

**Fix.** Folders always give declared tags.

**Cost.** A folder with a name that its tag does not list is now bad under that option too. `PartedTableTest` had asserted the old loss.

**Test.** `FieldSourcesTest.aFolderGivesADeclaredTagWhateverItLooksLike` and `PartedTableTest`.

# A folder named for the declared name `None` gave null

**Found by** an independent test of clients.

**How it showed.** The readings below `rain=None` had no tag.

**Cause.** Marks of null were emptied before any tag was looked at.

**Fix.** The options take a folder's text for null only if the tag does not list it.

**Cost.** Nothing.

**Test.** `FieldSourcesTest.aFolderGivesADeclaredTagWhateverItLooksLike`.

# A running import dropped a tag that was declared meanwhile

**Found by** an independent test of the commands.

**How it showed.** 30,000 rows that came after the declaration had a null heading.

**Cause.** The command asked for the tags once, and the node took its bare rows for a feed with no heading.

**Fix.** Each write names the dataset's id and a digest of the declaration in its `Content-Type`, and the node refuses a mismatch.
Files are then read again, and a pipe stops with 1. A new parameter was rejected, since nodes of 0.5.0 refuse those.

**Cost.** A node looks at a fresh cut after each admin command. A piped import stops even for an appended name. Nodes of 0.5.0 do
not check.

**Tests.** `KeptTagsIT.aTagThatIsDeclaredDuringAnImportIsKept` and `anImportDoesNotMakeItsDeletedDatasetAgain`, seen to fail
without the fix.

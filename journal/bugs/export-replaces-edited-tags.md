# `export -o` replaced an export whose tags were edited

**Found by** an independent test of the commands.

**How it showed.** The edits were gone, with status 0.

**Cause.** The seal's hashes left the tags out.

**Fix.** Twelve further rows, before the closing ones, rise by a sum over the tags' texts. If they do not, the file is kept as
`.old`. Putting the tags into the closing rows' seed was rejected, since 0.5.0's command would then call every new export changed.

**Cost.** A tagged export of 0.5.0 looks like an edited one, so it is kept once.

**Tests.** `KeptTagsIT.anExportWithEditedTagsIsKept`, seen to fail without the fix.

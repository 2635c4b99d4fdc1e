# An export that was cut in its last tag stored another

**Found by** an independent test of the commands.

**How it showed.** A heading of 273 became 27, with status 0.

**Cause.** The seal names the last row's five fields, which were whole.

**Fix.** A sealed CSV export with tags must end in a line end, and its last batch waits for that. This guards the exports of 0.5.0
too. With `--partial` it passes only if the order vouches for its tags.

**Cost.** A whole tagged export that has lost its last line end needs it back.

**Tests.** `TaggedExportTest.aCutInTheLastTagIsRefused`, seen to fail without the fix.

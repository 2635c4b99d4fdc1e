# The Java client took a part of an export for the whole

**Found by** an independent test of the clients.

**How it showed.** A proxy ended a broken export as if it were whole, and the stream ended with no exception.

**Cause.** Only the command checked the seal.

**Fix.** `ExportEnd` checks it in the client, and the command's `WholeDownload` is gone. So `export -o` now also starts again after such a break.

**Cost.** The client cannot depend on the server, so the seal's hash, which may never change, stands twice. Each byte is copied once more, which was not timed.
A part of under 12 rows that ends at a line end has no seal. A node sends none such, unless its search finds nothing for 20 seconds.

**Test.** `WholeDownloadTest.theJavaClientThrows`, seen to fail without the fix. `ExportEndTest` holds the client to the server's writer.

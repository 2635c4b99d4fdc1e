# An upload's parts differed in size

**Found by** an independent test against a mock of Cloudflare's rule.

**How it showed.** The server refused to complete an object of 20 MB.

**Cause.** Each part ended where a frame did.

**Fix.** Parts are cut at exactly 5 MiB. R2 itself was not tried.

**Tests.** `BackupFaultsTest.allPiecesOfAnUploadButTheLastAreEqual`. It fails on 0.5.0. The script holds.

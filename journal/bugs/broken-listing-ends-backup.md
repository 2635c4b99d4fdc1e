# One broken reply of an S3 server ended a backup

**Found by** an independent test against a mock.

**How it showed.** A listing that broke off, or a 409 for the manifest, gave exit status 1.

**Cause.** The SDK tries neither again by default.

**Fix.** Both are tried eight times, like other requests.

**Tests.** `S3StoreTest`. It fails without the fix.

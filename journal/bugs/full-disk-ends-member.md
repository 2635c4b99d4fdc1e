# A full disk ended a member whose ledger was over 512 KiB

**Found by** an independent test of full disks.

**How it showed.** With a few pages free, the node exited with 70: "no room on the disk to write ledger/log.new".

**Cause.** A large record is streamed to its file from within Jackson, which wrapped the disk's exception in its own. The callers that bear a full disk or a damaged file did not know it then. Reading had the same gap.

**Fix.** `VersionedCbor` unwraps a disk's exceptions. Switching Jackson's `WRAP_EXCEPTIONS` off mended writing, but not the reading of lists.

**Tests.** `StoredBodyTest`.

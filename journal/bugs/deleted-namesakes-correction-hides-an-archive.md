# The erasure of a deleted namesake hid an archive for good

**Found by** an independent test of the fixes to backups.

**How it showed.** A later dataset of the same name had an erasure, was backed up, and was deleted. The archive restored 0 of 1,000 readings, also after the advice to lift the erasure was followed.

**Cause.** A repository keeps a deleted dataset's erasure as it last saw it, and nothing could lift that.

**Fix.** A backup that sees the same rule lifted in a later dataset of that name lifts the deleted one's too (`SavedErasure.continued`). A restore declares that rule, so its advice now works.

**Cost.** The first restore still leaves the matches out, and says so. A restore of the deleted namesake no longer declares an erasure that was lifted in this way.

**Test.** `regressions/deleted-namesakes-correction-hides-an-archive.py`.

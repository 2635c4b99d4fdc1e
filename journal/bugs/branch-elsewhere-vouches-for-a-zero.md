# A union's branch in one field vouched for another field

**Found by** an independent test of the ingest's fixes, as a lead from reading.

**How it showed.** `front` and `rear` both had the union `[New, Old]`, where only `New` has `speed`. With a `New` in front and an `Old` behind, `rear.speed` was stored as 0 under `missing=zero`. Two elements of one array did the same.

**Cause.** [The earlier fix](union-branch-is-stored-as-zero.md) noted each branch by its union's type, which two places may share.

**Fix.** A branch is noted by its path.

**Cost.** None. Each place's path is made once.

**Test.** `TypedFieldsTest.aBranchInOnePlaceVouchesForNoOther` fails without the fix.

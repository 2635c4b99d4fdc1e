# A lost write of 0.4.1 was dated 1970

**Found by** an independent test of the operator's tools.

**How it showed.** `accept-loss` said that the write was acknowledged in 1970.

**Cause.** Entries before 0.5.0 have no time, and the 0 was printed as one.

**Fix.** The sentence says that the write came before the upgrade, and gives its cuts as before. No time can be given, since none was stored.

**Cost.** None.

**Test.** `UndatedLossTest` failed before.

# A write's last copy is overwritten before its loss is named (open)

**Found by** an independent test of the fixes to repair and loss.

**How it showed.** Two machines had a write. One was lost, and the other had a flipped bit in its buffer and in an older segment. It started together with the third, and copied that one's older tile over its own. 0.5.0 has this too.

**Cause.** `Acquirer` spares damaged files only while the ledger says that the tile lacks readings.

**No fix has been built.** Refusing a copy older than the damaged checkpoint might stall the mending of an idle tile. Setting the damaged files aside needs room for both.

**Test.** `known-issues/damaged-last-copy-is-overwritten.py`.

# A lone node that did not own its files never took `ledger/trusted`

**Found by** an independent test of [the fix for undated images](trusted-image-without-times-answers-alone.md), which had caused it. No release has it.

**How it showed.** The node could write its folder only by its group, as on a volume with `fsGroup`. After a `cp -r`, each start deleted the operator's file and asked for it again.

**Cause.** Only a file's owner may set its time, so `voucher-place` never got the time that shows it has stayed.

**Fix.** The node dates a copy of that file, which it owns, and renames it into place.
My first fix deleted the file and wrote it again. Another independent test found that a disk which is full into root's reserve then left it empty, so that a `--stay-alone` node later served an old copy of its folder: 10 readings of 40.

**Test.** `regressions/foreign-owner-voids-every-word.py` and `full-disk-empties-the-voucher-place.py`, which failed without their fixes.

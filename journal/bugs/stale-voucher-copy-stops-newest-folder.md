# A stale copy of the voucher stops the newest folder

**Open. One fix was tried and undone.**

**Found by** an independent test of upgrades.

**How it showed.** A node was upgraded, went back to 0.5.0 on its earlier folder, and was upgraded again with a reboot. It called its newest folder an older one, and stopped. `ledger/trusted` ends that, with nothing lost.

**Cause.** 0.5.0 does not update the voucher's copy, which so still describes the longer log of the first upgrade.

**What lost.** The copy also kept the last registration that an upgrade had found. A folder of 0.5.0 with a later one was taken to have run on 0.5.0 again, and the copied log was forgotten.
The script held, also with `--three`. But a trial on a copy leaves such a registration too, and [a node then counted 30 of 2,030 readings](old-releases-trial-replaces-upgraded-folder.md).

By reading: demanding the node's own address and machine of that registration would only narrow this. A copy that is tried there while the node is stopped has both, like a folder that went back and served.
Ignoring the copy for every folder of 0.5.0 would let the folder from before any upgrade pass after a reboot.

**Test.** `known-issues/stale-voucher-copy-stops-newest-folder.py`, which is expected to fail.

**Since 0.6.0** this stop counts as right, since it follows a downgrade that is no longer offered. The manual's table of recovery has the step, and the script is deleted.

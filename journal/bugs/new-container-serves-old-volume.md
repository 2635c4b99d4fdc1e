# A lone node in a new container served an old volume

**Found by** an independent test of the stated limits, on real nodes.

**How it showed.** It counted 100 readings of 400 with no reboot.

**Cause.** An empty tmpfs passed for a reboot.

**Fix.** The file `voucher-place` names the boot, the path and the tmpfs. A lone node with no voucher stops if only the tmpfs differs. The image starts no node without `/run/gridfold`; no container engine has run that.

**Cost.** One file, and one more mount.

**What is left.** Outside that image, a copy from an earlier boot. A start on another path.

**Test.** `VoucherIT.soItDoesIfItsVoucherIsGoneWithNoReboot`. The script holds.

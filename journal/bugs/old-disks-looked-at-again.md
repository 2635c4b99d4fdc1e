# The limits on old disks, looked at again

These are arguments, which no independent check has read.

**A lone node that had stopped, and then rebooted: fixed.** It now leaves `ledger/outdated-N` beside the log that it refused. `VoucherTest.norOnceItHasStoppedAndRebooted` fails without that.

**Most disks go back across a reboot: no fix.** Disks, memory and messages are those of a power cut at the time of the copy, which must heal. See [what no start can tell](../what-no-start-can-tell.md).

**A node that knows better returns after that.** Both forks have acknowledged writes under the same cuts, so neither can go on whole. It stops with its files, which `recover` saves.
**Open:** until it stops, a gateway whose process also outlived the fork can read its tiles. That is from reading: two stagings in the simulation did not show it, so it has no test. A fix seems possible, and was not tried: a ledger that revives without vouchers could void the registration of each node that has not answered it.

**`bootstrap` on lost or unmounted disks: no fix after a reboot.** Those machines have the bytes of new ones, and the same command must found those. Without a reboot the voucher names the last cluster.
But founding anew on emptied folders is a step of the manual's recovery, so a refusal would need an override, which a start-up script would carry too.

**A second process in a pair, and the other member emptied: no fix.** The cut-off process has had no message since it was replaced, and the emptied member has no state. A pair that was cut apart and lost one disk shows both just that, and must heal.
A lease would stop that one too, since a partition may last for any time.

# The limits on old disks, looked at again

An [independent check](../checking-the-changed-tests-of-0.5.1.md#the-arguments-that-no-fix-is-possible) has read an earlier form of these arguments.

**A lone node that had stopped, and then rebooted: fixed.** It now leaves `ledger/outdated-N` beside the log that it refused. `VoucherTest.norOnceItHasStoppedAndRebooted` fails without that.

**Most disks go back across a reboot: [fixed](bootstrap-on-unmounted-disks.md) unless the whole machines do.** Then disks, memory and messages are those of a power cut at the time of the copy, which must heal. See [what no start can tell](../what-no-start-can-tell.md).

**A node that knows better returns after that.** Both forks have acknowledged writes under the same cuts, so neither can go on whole. It stops with its files, which `recover` saves.
Answers [no longer mix the two](answers-mix-two-histories.md).

**`bootstrap` on lost or unmounted disks: [fixed](bootstrap-on-unmounted-disks.md) unless the machines are new.**

**A second process in a pair, and the other member emptied: no fix.** The cut-off process has had no message since it was replaced, and the emptied member has no state. A pair that was cut apart and lost one disk shows both just that, and must heal.
A lease would stop that one too, since a partition may last for any time.
Asking the operator would close it, but at either point breaks a promise that needs only one fault: that one of a pair may come back empty "with no operator". This case takes two, and the guarantees count it so. It was not built.

**A founder's old image that no call reaches: no fix.** Take a lone node that loses power, and the image of it from that moment, started after the cluster has grown. Disk, memory and options are the same, and neither gets a message.
A clock does not help, since a power cut may last for any time. The first must serve, so the second does. If only its data volume went back, the voucher's copy now stops it.

**A reboot while another member of three is away: no fix.** `KnownOutagesTest.butNotIfItsDiskMayLackWhatItWroteWithTheAbsentOne` gives the two running nodes the same disks and messages, and there serving would lose an acknowledged write.
The voucher's copy cannot stand in: it lags, and a restored machine has an old one. `aMemberMayRebootWhileAnotherIsAway` is expected to fail. So is `twoOfThreeServeThoughOneOfThemWasDropped`, for [its own reason](../running-nodes-that-must-not-serve.md#a-dropped-member-cannot-stand-in).

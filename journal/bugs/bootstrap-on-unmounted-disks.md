# `bootstrap` founded a second cluster on unmounted disks

**Found by** the manual, as a stated limit. An independent check showed that the argument for it did not hold.

**How it showed.** Three founders started on empty mount points. `bootstrap` succeeded, and a query of 1,000 readings got 404.

**Cause.** The founding asked only what the folders and the running nodes knew, though the voucher names the last cluster. After a reboot nothing did, and a disk is most often unmounted just then.
For the same reason, a data volume that went back across a reboot passed for the newest.

**Fix.** Each node that is asked names the cluster in its voucher, and `bootstrap` refuses unless `--replace` names it too. `local` keeps its own record, and replaces any.
Every 5 s, `VoucherCopy` saves that cluster and the log's position in the cache folder, on the machine's own disk. A start with no voucher reads them back. They can only speak against a folder, so an old or missing copy is no worse than none.

**A founding with a node of 0.5.0** was seen once not to get ready. A founding sets the leader's feature level, which stops an older founder. The new answer tells the releases apart, so `bootstrap` now refuses, and names the node.
Founding at the older level was not built: every new cluster would begin with this release's fixes off.

**Cost.** Founding anew on the same paths needs the option, and putting old folders back on purpose needs `ledger/trusted` after a reboot too. One small synced file every 5 s while the ledger grows.

**What is left.** Whole machines that are new or have gone back, a deleted cache, or a container that keeps none. Those have the bytes of a first start or of a power cut. A volume from the last 5 s before a reboot passes too.

**Tests.** `FoundingTest.noClusterIsFoundedWhileOneMachineRemembersAnother` and `norWithAFounderOfAnEarlierRelease`, `VoucherCopyTest`, and the scripts `bootstrap-on-unmounted-disks`, `old-volume-after-a-reboot` and `power-cut-keeps-voucher-copies`.

**An independent test** then found three gaps. A power loss just after a trusted start stopped the node again, so that start now deletes the copy. The shipped container kept no copy, and a node said nothing if its cache was unusable: the StatefulSet now mounts a folder of the host, untested as the rest, and the node warns.
And 0.5.0 does not update the copy, so after going back to it and upgrading again across a reboot, a node stops on its newest folder. That folder looks just like an old one from before the upgrade. The manual says to delete the copy when going back, and `ledger/trusted` ends the stop.

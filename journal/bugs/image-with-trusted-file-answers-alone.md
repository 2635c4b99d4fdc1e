# An image that held `ledger/trusted` answered alone

**Found by** reading, and shown by an independent test of the known limits.

**How it showed.** The file was made for a lone node's reboot, and an image was taken. After the cluster had grown, the image started at a new address, counted 10 of 20 readings, and acknowledged 247 that the cluster never got.

**Cause.** The file counted at any start, whenever it had been made.

**Fix.** A start deletes the file if it is older than the boot, the last run on that path or the birth of `ledger/log` there, or [over an hour old](../an-operators-word.md#the-trusted-file).

**Cost.** A file that is made before a reboot no longer counts after it. The manual had forbidden that.

A copy that drops the files' times needed [another fix](trusted-image-without-times-answers-alone.md).

**Tests.** `VoucherFileTest.anOperatorsWordCountsOnlyAtTheStartThatItWasMadeFor`.

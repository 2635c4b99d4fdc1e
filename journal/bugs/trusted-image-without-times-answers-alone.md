# An image that had lost its times answered alone

**Found by** an independent test of [the fix for images](image-with-trusted-file-answers-alone.md).

**How it showed.** A founder's image held `ledger/trusted`, and was put in place as by `cp -r`. It counted 1 of 2 readings.

**Cause.** The file was judged by its time alone. If it is the last that the copy makes, the folder is the same in every byte and time as one that was copied and then vouched for. So one of the two must be asked again.

| option | verdict |
| --- | --- |
| Void it if another file is newer, or barely older | Depends on the order and pace of the copy |
| Count only a file that appears while the start waits | A node that stops for the word could never get it, and scripts that create it after a reboot would wait |
| Bind it to the address | A container gets a new one at each start, and would ask for ever |
| **Void it if the folder has moved, and nothing shows when** | Chosen |

**Fix.** Each start gives `voucher-place` a fixed time. A lone node deletes the word if that time is lost, if the file names another path, or if the log was written during this boot under another boot's id. A copy that keeps the times leaves the log born after its last write, which dates it, so that is judged as before. A node with seeds asks those anyway.

**Cost.** After `cp -r` or `mv`, and at the first start on a folder of 0.6.0, a lone node asks again for a word that was given ahead.

**What is left.** A snapshot of the blocks that is mounted on the same path of another machine within the hour, if that machine booted between the log's last write and the word. Its disk and clock are then those of a reboot followed by the word, which must serve.

**Test.** `regressions/trusted-image-without-times-answers-alone.py`, and `VoucherFileTest.aLoneNodeAsksAgainIfNothingShowsWhenItsFolderMoved`.

# A lone founder asks after a reboot

## The problem

An image of a founder from before its cluster grew has no seed in its options, and a log that says that it is alone. 0.5.1 had the voters [call its address](bugs/old-founder-answers-alone.md) for good, and had it listen for 5 s.
An image that no call reached, because it was cut off or had another address, served its old readings and acknowledged writes that the cluster never got.

## Why it cannot tell

1. A lone node loses power, and starts.
2. Its machine is imaged, the cluster grows, and the image starts where no other node reaches it.

The disk, the options, the memory and the messages are the same. So a node cannot both start by itself and be free to grow.
The model says so too: `without=contacts old=0 new=012` is a sole voter that asks nobody, and it is a violation. The new wait is a step that does not happen, which the cases that hold already cover. They do not cover an operator who vouches in error.

## The options

| option | result |
| --- | --- |
| listen for longer, or call more addresses | the second history has no messages at all |
| state it as a limit | a wrong answer under default settings |
| stop, as for an older log | systemd would restart it every 2 s, and its cluster could not reach it |
| **wait in the roll call for `ledger/trusted`** | no term begins and no entry is written, so an image that its cluster reaches heals like any old disk. 0.5.1 condemned it |

The calls, their stored address and the 5 s are gone. `stay-alone` spares the step, and leaves a file that refuses seeds from then on, since its images would start by themselves.
It counts from the first start that has it: whoever adds it vouches for that folder, as with `ledger/trusted`.

`local` gives a lone node [`trust-disks`](trusted-disks.md). It refuses a folder that holds more nodes than it is asked for, so it knows that the cluster has not grown.

A restart needs no step, since the voucher says that this very log has counted. A sole voter's voucher used to lose that mark at each start until it had settled again, so a crash in between would have needed an operator. It now keeps it.

An independent test created `ledger/trusted` twice. The second stayed in the folder and went into an image, which then counted 10 readings for 20. A node that serves now deletes the file.
Counting only a file that appears while a start waits would also cover a stopped node's image, but would end the documented way to put an old folder back.

**What is left.** An image of a stopped node that has that file is vouched for. A node that is killed before it has ever been ready has no voucher, and asks. An image that still runs 0.5.1 or earlier asks nobody, so the upgrade says to delete those.

## Two nodes, one path

A voucher is named after its folder's path. Two namespaces with the shipped StatefulSet had the same path, name and host folders. When staging's pod held the voucher, a live member counted as rebooted, and two of three served nothing.

The manifest now has a folder for each namespace. That mends one manifest only, so a node that finds the voucher in use also takes a second one, and the copy on disk is named after the address too.
Naming every voucher after the address lost by reading: a node that moves would forget how far it had got. The copy follows such a node by its cluster's id.

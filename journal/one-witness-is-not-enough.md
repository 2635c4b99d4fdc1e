# One witness is not enough

## The problem

A trial on copies of a stopped cluster's folders only extends the ledger, so no chain parts from it. Its one trace is that it has registered starts which the live folders never made.
An old disk leaves the same trace. 0.5.1 told the two apart by counting such folders and, in a pair, by addresses, vouchers and host names. Each sign had been added for one find.

A review of 0.5.1 showed what was left, on real nodes:

| trial | result |
| --- | --- |
| of a pair, at its own addresses | the trial's history replaced the live one |
| of two members of three, with `--absent`, at other addresses | a live member counted 80 readings for 30, and a live dataset was gone |

## Why no rule serves both

1. B and C restart and take writes while A is down. B's disk then goes back to before that restart.
2. The cluster is stopped. Copies of B and C take writes in a trial, and C's copy replaces its folder.

The three folders are the same in both. The first must follow C, and the second must not. Refusing is safe in both.

## The rule

A member that is offered a start of its own which its folder never made follows only if a majority's worth of folders, and two at least, offer one, or a node that serves does. Otherwise it waits, and says which two folders are in question.

| option | result |
| --- | --- |
| more signs, as in 0.5.1 | each left a residue |
| trust a peer whose process has served, though it is out of touch now | by reading: an operator who swaps a trial back one node at a time gets the trial's history |
| trust the voucher's list of the machine's own starts | by reading: a trial in the live folder's place is in that list |
| **wait for a second witness** | both trials above are kept out. The questions between voters, the host names and the voucher's list of starts are deleted |

The first sketch passed 100 seeds, but had three holes:

| hole | how it was found | fix |
| --- | --- | --- |
| A trial that ran for 20 s had dropped the absent member. That member saw no foreign start, stored the trial's members for good, and nothing was served even after the trial's folder was emptied | a staged test, 2 cases of 4 | a ledger that has dropped this member needs the same witnesses |
| A start on a folder that lacks a part registers the earlier stamp, which the live folder has too | reading | compare the start's process with the stamps. An empty folder now stamps its ledger too, and one that has never served objects to nothing |
| Of five members, four settle. Their leader then waited for good over the fifth's longer ledger, even once that was emptied | reading | it asks that node again |

## What it costs

- A pair no longer heals by itself from a disk that has missed a restart. Nor do three, if only one other log has that restart and a member has rebooted.
- Three members no longer go on beside a trial's folder. They wait until it is emptied.

The simulation's operator (`OldDisk`) empties a folder only if it was really rolled back or displaced, so a false alarm still fails a seed. No seed of the first 420 needed it, and one of the 60 seeds with twins did.
`chaos` copies a folder and puts it back within one start, so it needs no such step.

**What is left.** Two folders from a trial are two witnesses. That is [the limit on two old disks](what-no-start-can-tell.md), seen from the other side.
I had expected five members to need three such folders. An independent test gave them two, from a trial of three, and all five counted 80 readings for 30. The two members that were not in the trial see nothing amiss, and with them the two folders make four of five.

## Buffer files

A file of the buffer names an entry of the ledger at both ends. One that was damaged at both, or had format 1, passed for the node's own, and `recover` read any file that named no entry.
Now such a file is known by its first sound chunk's checksum, and stays only if the last start listed that. `recover` leaves it out, exits with 1, and says how to add it.

The first sketch listed such files by name, and looked only at committed chunks. `aListedNameLetsNoOtherFileIn` shows the first hole. The second, by reading, lets a later repair take a foreign chunk for a copy.

**What is left.** A file of 0.5.0 that was copied in before the first start of a later release has the bytes that the node's own would have, and there is no list yet.

# The roll call, and its model

## The problem

A start without a voucher asked all the other voters. With five, one dead machine would then block every reboot, and five voters would be less available than three.

## Options

| option | verdict |
| --- | --- |
| Ask all, as before | Safe, but see above |
| Ask a bare majority | Two leaders after 1,447 states of the model |
| Strike out one answer, however many are blank | A lost commit after 548,460 states, with two empty disks of five |
| **Strike out the blank answers, or else one unproven one. A majority must be left** | Chosen. It is still all of three, but four of five. A learner needs only two proven voters of three |

With five, the voter that was not asked may still count a vote or a copy of the earlier process (81,473 states). So starts must be passed on.

| how | verdict |
| --- | --- |
| Every reply carries the newest start of each voter | The first design, and **unsafe**. A second process takes a name and asks the old three. The leader then swaps a voter. The newcomer has only had requests, so it never hears of that start, and the earlier process elects it. It took 16,147,128 states; the earlier searches had never put a second process and a swap together |
| Every message carries them | Safe in the model. But it adds about 200 bytes to each, and a receiver would act on a start that it has not stored |
| **A sender holds Raft's messages until the receiver's greeting shows every start that the sender has stored** | Chosen. No new message, and nothing in the steady state. After a start, messages between the other members wait for one small file and a round trip |

MicroRaft cannot take back one vote, so a candidate that learns of a newer start gives up that election.

## A pair

Under the rule as written a rebooted pair never serves, since one answer of two is no majority. So an answer from everyone also ends a roll call, unless the asker is one of a blank majority.

We expected the model to fail at once if a pair asked nobody. It held, in 770 states: every commit is on both, and the other refuses a shorter log. The roll call matters only because a pair grows (80,144 states).

**What a pair cannot bear.** A second process takes one name while the first runs on, cut off. Then the other member is emptied, and asks the first process (6,030 states). The two see just what a pair with one empty disk sees, which must heal.
That was so in 0.4.1 too. In a pair, a replaced process therefore counts as an old disk until it has stopped, and the guarantees now say so.

**A false alarm.** Growing a pair beside a second process failed after 5,498,497 states. The model let a leader send entries to a process that it had shut out, which the code never does. Now both ends must admit each other.

**Where code and model differ.** In the model a voter that knows of its removal casts no vote. In the code it does not stand, and a start that knows so never settles, but one that had settled before may still vote, as in 0.4.1.
Letting all of them vote breaks the model only, in its shortest run, through a start that settled as no member. The code also lowers a floor when the answerer's log has since got shorter. Only the storms cover those two.

## What holds

| voters | faults | terms, entries | states |
| --- | --- | --- | --- |
| 2 | two disks in turn, and two reboots | 3, 3 | 334,544 |
| 2 | a second process, and two reboots | 3, 3 | 2,951,389 |
| 1 to 2 | a disk and a reboot; a second process | 3, 3; 2, 3 | 346,415; 32,585 |
| 1 to 3 | a disk | 2, 3 | 1,124,933 |
| 3 to 2 † | a disk; a second process ‡; an old disk and a reboot ‡ | 2, 3 | 6,005,124; 11,994,991; 44,927,757 |
| 2 to 3 | a disk; a second process † ‡; an old disk and a reboot † ‡ | 2, 3 | 4,107,226; 8,156,941; 26,356,578 |
| 3 | an old disk and three reboots; two faults in turn, with a second process | 2, 2 | 15,145,620; 6,469,480 |
| 3 | two disks at once, each empty or exposed by its voucher | 2, 2 | 918,793 |
| a swap among 3 † | an old disk; a second process ‡ | 2, 2 | 32,225,386; 33,929,379 |
| 3 to 5 † ‡ | an old disk | 2, 2 | 36,223,308 |
| 5 † | a second process; two empty disks at once ‡; an old disk and a reboot ‡ | 2, 1 | 2,866,340; 17,334,087; 12,494,107 |
| rounds, with 2, 3 and 5 | three starts | | 72,890; 453,420; 960,770 |

† It begins with a leader. ‡ It has one more candidacy. Five searches without that bound or with a longer log were stopped unfinished.

# Growing from one node

## The problem

A cluster with one founder kept a ledger of one for good, though other nodes joined it and held tiles. It had three machines, and was stopped by one. Worse, the founder's old folder
elected itself and gave its followers a second history. Some 650 lines sorted those out, and answers still lacked readings while the node that knew better was away.

Growing the ledger is not enough. The model shows it within 4,327 states: a folder from before the growth still says "I am alone", and one old disk is a fault that three members must bear.
Only the options outlast the folder, so they must name whom to ask.

## The rule

While the ledger has one voter, it registers no other node. It grows, in [one joint step](any-joint-step.md), with the nodes that the founder's `--seed` leads to.
A log that shows a sole voter counts only once all its seeds have answered.

| question | options | chosen, and why |
| --- | --- | --- |
| Which option names them? | `--founders`, a new one, `--seed` | `--seed`. The founders are stored in every log and must not change. `bootstrap` already asks the seeds, so an emptied founder founds no rival |
| How is a seed matched to a joiner? | by address, or by asking who is there | By asking, since one host has many spellings |
| Is a waiting joiner in the map? | as a node that takes no work, or not at all | Not at all. No policy then needs a new case, and a node that is not registered already holds and answers nothing. As a gateway it would only pass on a lone disk's word |
| How many seeds must answer? | one, or all | All. A third seed may never have heard of the growth, and an emptied one has forgotten it |
| What if there is one seed? | wait for a second, as the study has it, or grow to a pair | A pair. `local --nodes 2` keeps working, and a founder of 0.4.1 with one follower needs no code of its own. The model holds for one to two as well |
| What if the seeds share the founder's machine? | choose by machine, or take the first two | The first two. The usual policy moves the votes once other machines join |
| Can it shrink to one again? | | No. A drain still needs three nodes to remain |

## Clusters of earlier releases

A founder with followers in its map takes the same way. It registers nobody, not even itself, until the ledger has grown, since its tiles need those followers. Without the option it waits, and it and they name it.
`OldFoldersIT` opens folders that 0.4.1 wrote: a lone node, one with one follower, one with two, and a pair.

**A fork that 0.4.0 began cannot be found.** That release recorded only cut numbers. Take a follower's folder with tile 5 saved at cut 40, beside a founder whose log is a snapshot at cut 90. Either the follower stopped at cut 40 of the founder's history, or at cut 40 of
another that shared the first 30. The founder's folder is the same in both, and the follower's differs only in readings, of which the ledger holds no sum, and the founder need hold no copy. So no start can tell, and the changelog gives a step:
whoever ran such a founder on an old folder recovers from all the folders. The test does that with two real histories of 0.4.1 whose records were deleted, and finds every reading of both.
An independent check found that this is not enough if one history deleted a dataset: `recover` takes the folders for one history, and drops the other's readings too. So the step then has each history recovered by itself as well.

## The spare seeds

A node outside the ledger kept the members' addresses, and guessed from its options whether it had moved or was a copy. A copy that was given a seed that had left looked moved, and reached the live cluster. The file is gone.
The price: if all such nodes move, none is given a member, and the members reboot, those wait until one is. Two cases that used to serve now wait, and the manual has the step.

## What went wrong

| found by | fault | cure |
| --- | --- | --- |
| an independent check, on real nodes | We had let a voucher stand in for the seeds, so that a founder could restart before they ran. But its folder was copied and grew elsewhere. The first folder still matched its voucher, served, and acknowledged a write that was lost | A sole voter's voucher can expose an old log, but never proves one. The founder waits for its seeds at every start |
| a staged test | Seeds that had followed the ledger, but were not yet learners, knew better than an old founder and were not asked | `Revival` asks them for their cuts |
| a staged test | A founder with an old folder and old options went on answering beside its cluster. Followers used to speak first, but members do not follow it | A sole voter that is sent entries asks the sender, and stops. Until that call it is the stated limit of a lone node |
| the drill of 100 nodes | Every joiner asked its seeds for their names, for ever if the founders had never changed. The idle leader had 99 peers, against a limit of 17 | Only a sole voter asks |
| the steps drill, in 7 of 273 trials | The checker held a founder that was cut off to refusing, though it was still the only voter of the rounds | It does so from the cut that gives the rounds more voters |

## Runs

| what | result |
| --- | --- |
| the steps drill: each node, with seven blows, at each step of the growth | none of 252 trials failed; with a newcomer struck, writes paused for 444 ms at most |
| 3,150 seeds, of which 112 grew under faults and then put the founder's first disk back | none failed |
| three real processes under a feed, one run on two busy cores | The founder's restart held a write up for 3.1 s. The status was clean 5 s later, and no write was refused meanwhile, or when the founder then got its old folder. All 207 answers were exact, and each node counted all 71,500 readings |

These three ran before the first cure above. The steps drill passed again after it.

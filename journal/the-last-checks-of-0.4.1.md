# The last checks of 0.4.1

All ran on one machine of 32 cores, mostly beside one another. [What the fixes cost](what-the-fixes-cost.md) was timed apart.

## At f8430967

Only the search for joined CSV rows changed after this commit.

| check | result |
| --- | --- |
| an independent record of requests, with power losses that lose unsynced writes | Held on three nodes (13 power losses, 2,484 exact answers, 923 exports, 5,518 writes) and on seven (12, 3,775, 1,057 and 6,842). On seven, 2 replies took over 5 s, on a busy machine |
| the scripts of the first 63 finds | As at 5bad936a. S4, S10 and S11 held five times each |
| `chaos` for 600 s, seed 90901 on five nodes | Every check held, with 88,416 answers equal to the oracle's |
| folders, backups and exports of 0.1.0 to 0.4.0 | They open whole |

Seeds 9000001 to 9006000, and 300 with a crowd, passed at 9ce359e9. At 83fb6976, nine more records on one to seven nodes had 29,815 exact answers, and no wrong one.
`ChaosIT` failed once with time-outs while five other tests shared its nine cores, and passed four times alone on them.

## At 5bad936a

| check | result |
| --- | --- |
| an independent record of requests, with power losses that lose unsynced writes | Held on three nodes (11 power losses, 2,739 exact answers, 880 exports, 5,460 writes) and on seven (7, 3,987, 1,154 and 6,775). On seven, 12 replies took over 5 s, which a busy machine cannot judge |
| the scripts of the first 63 finds | 62 hold. W3's can make no trial, and `WrongClockBackupIT` replaces them |
| `chaos` for 600 s, with every kind of fault among the runs | Every check held: seed 80801 on three nodes, 80802 on five with TLS, and 80803 on seven, with 51,000 to 58,000 queries each |
| seeds 8080001 to 8096000, and 800 with a crowd | [Two failed](bugs/two-seeds-that-do-not-heal.md) |
| the consensus storms, 6,000 seeds and 1,500 turnovers | Passed |
| the planted bugs | 232 of 235 were caught. One no longer fitted the code, and two escaped. Two were fitted to the code, one of them because a second check now hides the loss of the first. An independent reading judged that one weaker, since it now removes both. The third is now caught by a unit test and not on a real node, which is weaker |
| folders, backups and exports of 0.1.0 to 0.4.0 | They open whole |

At 63eb7a20, 11 more records with 84 faults had 36,331 exact answers and no wrong one, and C9's script showed its bug again, which was then fixed. An upgrade from 0.4.0 one node at a time and the install from the archive held.
Of 69 forms of input from 0.4.0's manual, 8 are refused, each with a step in the changelog.

## Never tested on 0.4.1

A thousand nodes, separate machines, delayed packets, the highest rates, Telegraf and systemd.

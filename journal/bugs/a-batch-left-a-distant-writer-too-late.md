# A batch left a distant writer too late

**Found by** `DistantMachineTest.itGivesUpTheLead`, with 50 ms on every link and a second more on one machine's. Of seeds 1 to 16, only the test's own failed.

**How it showed.** One write got 503, half a minute after the slow machine had given up the lead.

**Cause.** A gateway asked whether a batch was stuck only at its time-outs: after 0.7, 1.4 and 2.8 s. At 1.4 s the distant stream had just moved, for another client, and the gateway's last commit elsewhere
had taken 647 ms, which is over a quarter of the wait. So the batch stayed. It left at 2.84 s, and its second writer answered at 3.37 s, too late for the cut to be confirmed by 3.5 s.
The first guess, the earlier second sends of the new failover, was wrong: this batch had none.

**Fix.** A batch that has stayed at its second time-out, and does not wait for the tiles, is judged by the same rule at every sweep. This one now leaves at 2.64 s and is answered at 3.19 s.
All 16 seeds pass, and in the other 15 no sound gateway's batch takes over 2.4 s once the lead has moved and the delay is steady.

**It came back.** With no later batch to compare with, one was late after four times the last commit's time. If that took 0.6 to 0.9 s, it left when no other writer could end in time: after 2.9 s, in the seed that was traced.
`noWriteIsRefusedUntilASlowLeaderIsReplaced` failed so in about 1% of its seeds, so about one change in ten that moved the simulation's events failed one of the 14 that it lists.
A batch that leaves at all now does so while the next writer has twice the usual time. Where commits take over 875 ms it stays, as before, since all writers are then likely to be slow.

| seeds 1 to 1,600 with a refusal | before | after |
| --- | --- | --- |
| | 13 | 1 |

**What is left.** In seed 1055 the slow leader hands over only after 7 s, and a write that waits for its cut runs out of time.

**Cost.** A batch may be sent twice that would have been committed between 1.4 and 3.5 s. This was not measured.

# A lone founder's two histories can still be spliced (open)

**Found by** an independent test of the fix that keeps them apart. Each case showed in three runs of three.

| trigger | seen | cause, by reading |
| --- | --- | --- |
| Only the newer `ledger` is put back, as the manual advised | the founder counts 553 of 580 readings, and another node 183 | the founder never checks its `history` against its ledger |
| The whole folder is put back, but its list of starts is short: it was upgraded from 0.4.0, or `history` is damaged | a ready node counts 233 to 463 of 630 | `standingOf` gives `KEPT` when the two histories share no cut |

**Not fixed.** Nothing has been tried yet. The manual now says to put the whole folder back.

**Tests.** `known-issues/newer-ledger-alone-splices-histories.py` and `known-issues/upgraded-founder-splices-histories.py`.

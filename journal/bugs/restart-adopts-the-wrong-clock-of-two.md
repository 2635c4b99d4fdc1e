# In a ledger of two, a restart adopted the one wrong clock

**Found by** an independent test of acknowledgement and freshness.

**How it showed.** One machine of a pair was frozen for 15 s with its clocks. The other rightly refused `now` until it restarted, and then answered for a time 15 s ago.

**Cause.** A node with no time yet took the other's, though its own clock spoke against it. Both then had the same kept time, which ended the dispute.

**Fix.** The rule of [kept times](two-unset-clocks-outvote-the-right-one.md). A restarted node's kept time is its own corrected clock, and it tells that to the others, so the dispute stands until a clock is set.

**Cost.** A pair in which one clock went wrong while its own node was down has no `now` until that is set. It used to go by the other.

**Test.** `WrongClockTest.oneOfAPairDoesNotTakeTheOthersWrongTimeWhenItRestarts`.

# While one clock was behind, a new retention dropped nothing

**Found by** an independent test of the operator's tools.

**How it showed.** With one member's clock 30 days behind, `retention speed 1d` said that it dropped 200 readings. They stayed, also once the clock was right.

**Cause.** A new retention put the horizon by the earliest member's clock, also for a new dataset.

**Fix.** It goes by the middle one of three, as `now` does, or the earlier of two. One wrong clock can still not drop too much.

An independent test then set two clocks ahead by 200 and 400 days. The middle one dropped every reading, unasked, since `now` had kept the right time. So it counts only if
the latest agrees with it, and otherwise the earliest does (`norDoesItTrustAClockThatNoOtherAgreesWith`).

**Cost.** Two clocks that are ahead alike are now trusted, where it took three.

**Test.** `RetentionTest.aRetentionThatIsSetBesideOneWrongClockDropsJustWhatItShould`.

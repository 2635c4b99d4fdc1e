# While one clock was behind, a new retention dropped nothing

**Found by** an independent test of the operator's tools.

**How it showed.** With one member's clock 30 days behind, `retention speed 1d` said that it dropped 200 readings. They stayed, also once the clock was right.

**Cause.** A new retention put the horizon by the earliest member's clock, also for a new dataset.

**Fix.** It goes by the middle one of three, as `now` does, or the earlier of two. One wrong clock can still not drop too much.

**Cost.** Two clocks that are ahead alike are now trusted, where it took three.

**Test.** `RetentionTest.aRetentionThatIsSetBesideOneWrongClockDropsJustWhatItShould`.

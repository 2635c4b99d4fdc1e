# `18:07-0500` and `18:07-05` were refused as intervals

**Found by** a comparison of spellings with 0.4.0, whose manual allows a space, no seconds and each form of offset.

**How it showed.** A lone `2024-07-05 18:07-0500`, which is what `%F %H:%M%z` prints, got 400. Every time with a `T` or with seconds loaded, and so all of ISO 8601's extended form and RFC 3339.

**Cause.** `TimeSlots` doubted any minus after the minutes, though an interval spells both ends alike.

**Fix.** A real offset with no colon is an offset. The [rule for the rest](one-rule-for-intervals.md) is unchanged: `18:07-05:00` is byte for byte a night shift, and the changelog has the upgrade step.

**Cost.** An interval that mixes the spellings, as `07:00-0800`, is read as a time with an offset, as in 0.4.0.

**Test.** `MisreadsTest.anEndWithNoColonIsAnOffset`.

# A rounded time was refused only in a spreadsheet's spelling

**Found by** an independent test of loading.

**How it showed.** Sixty readings whose times awk had printed as `1.70963e+12` were accepted, dated up to 83 minutes off, and three were
stored.

**Cause.** The check knew only a capital E, a plus and two digits.

**Fix.** `TimeDigits` counts the digits in any spelling and unit. Refusing all of six or seven digits would refuse exact times too, since R,
Go and Java drop a round time's zeros: one full hour in five has only seven digits. So such a row waits in `Doubts`, and is good if another
time of the input has more digits. Seven digits are also taken on a full hour, or in Java's spelling with no sign.

An independent test of this fix found that it refused one hour in 25 of an hourly feed that Java had written as doubles. Fewer digits are now
taken in that spelling too, on a whole minute.

**Cost.** An exact time of six or seven digits is refused if it is alone in its request or record: at most one in 1,000 whole seconds, but
about one in twelve of a feed of quarter hours in R's or Go's shortest spelling, which cannot be told from awk's. Still
not seen: [some times rounded to eight digits](doubtful-times-accepted.md), a file whose times all round in seven digits to a full hour, and rounded rows
joined to whole ones.

**Test.** `MisreadsTest.aRoundedTimeIsRefusedInAnySpelling` and `anExactTimeWithAnExponentLoads`.

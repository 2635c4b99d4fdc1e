# A list in a note was taken for stray quotes, and a time in words hid real ones

**Found by** an independent comparison with 0.4.0, and then by reading the rule.

**How it showed.** A valid CSV got 400 for the note `pm10, pm25, no2, o3, so2, co<LF>12, 8, 30, 41, 2, 0.3` in the sixth of seven columns.
The other way round, with times such as `5 Mar 2024`, `240305` or `1.709625600123E12`, two stray quotes in the last column hid a good row with status 200.

**Cause.** `StrayQuotes` asked whether the column was the last, and whether the line looked as if it had a time. Both only stood in for what matters.

**Fix.** It asks whether any field follows the column, since only then can a row get another's cells. If none does, the harm is a lost reading, and the input's own `TimeReader` says whether the line has a time.
A date of eight characters or more counts in the other checks too, if that reader takes it.

**Where no fix is possible.** Before a field, such a note is byte for byte two stray quotes around a row with a bad time, which would store a wrong reading. It stays refused: `list-note-before-a-field-refused`.

**Cost.** Behind the fields, a row with no time that two stray quotes hide is not reported, as was already so in the last column. With `time_unit`, any whole number is a time, so a list of those with just a row's width is now refused in the last column too.

**Follow-up.** An independent test found that any `time_unit` made a time of `52.338261` too, so notes with a line of coordinates were refused. A number with a fraction now counts only from 1973 on: `aTimeUnitMakesNoTimeOfAMeasurement`.

**Tests.** In `StrayQuotesTest`: `aListBehindTheFieldsIsANote`, `noRowIsHiddenHoweverItsTimeIsSpelt` and `norDoDittoMarksInSeveralColumnsHideATimeInWords`; and the script `good-row-with-list-note-refused`.

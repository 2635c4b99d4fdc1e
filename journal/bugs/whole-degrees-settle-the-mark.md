# A position in whole degrees let 1,234 be read by a guess

**Found by** an independent test of loading.

**How it showed.** `52;13;1,234` above `52.25;13.25;987` stored 1.234 for 1234. So did tabs, and quoted numbers in JSON.

**Cause.** The mark was first guessed from the separator, and the guess counted as shown by the positions. The quick path did the same.

**Fix.** `Doubts` keeps, for both paths, the mark that a position has really shown. A doubtful row waits, with up to 1,000 rows behind it,
until one does, and is a bad row if none does. Refusing at once was rejected: it would have refused sound files that merely begin with a
tracker's 0,0. Among commas a point still counts as decimal when no position says otherwise, since that is how exports are written.

**Cost.** A file with tabs or semicolons, or JSON with quoted values, whose positions are all whole needs `decimal=` for a value such as
1.234. CSV in which such a value comes before any position with a mark is read by the general path, which is slower.

**Test.** `MisreadsTest.wholeDegreesSayNothingOfTheDecimalMark`, `thePositionsOfOtherRowsSettleTheMark` and
`rowsWaitOnlySoLongForWhatSettlesThem`.

# A list of unknown marks matched nothing

**Found by** an independent test with real files and public reports.

**How it showed.** With `unknown=360,511` a moored ship's 360 was stored as north. `unknown=NA` also nulled a declared name `NA`.

**Cause.** The option held one text, which was read as the number 360.511, and was compared before the declared names.

**Fix.** Marks are separated by bars, as in `where`. A comma, a semicolon, or a blank between numbers is refused, with that advice. A declared name wins over a mark.

**Not chosen.** Splitting at commas would turn `-1,0`, which was minus one with a decimal comma, into a list that nulls north.

**Cost.** A mark with a decimal comma must be given with a point, which matches both spellings in the rows.

**Test.** `TagInputTest.severalMarksMayMeanUnknownButACommaHasTwoMeanings`, with `aDeclaredNameIsNeverUnknown`. It failed without the fix. The case that first showed the bug now passes on a real node.

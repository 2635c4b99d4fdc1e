# A value with three decimals held a pipe back

**Found by** an independent test of pipes.

**How it showed.** A sensor at `52,13` sent `61.254`. That row and all after it waited for 1,000 more.

**Cause.** Only a position with decimals, or a count of rows, settled such a value.

**Fix.** A pipe judges the rows that have waited for a whole second.

**Cost.** Among semicolons such a row is bad sooner, and its message names `decimal=`.

**Test.** A case of `LivePipeTest`.

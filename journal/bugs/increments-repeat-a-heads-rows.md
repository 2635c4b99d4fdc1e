# With slabs, an increment repeats a head's rows

**Open.**

**Found by** running `CutsAndTagsTest` with slabs under the limit that it has without them.

**How it shows.** A scan for the rows since the last cut found 519, of which 30 were new. The limit is about 180. A backup so saves some readings twice. None is missing, and a restore counts each once.

**Cause.** A head keeps no cut for each row, so its rows count as new until their bin has closed. The excess does not grow with the history.

**No fix was tried.** It would change the formats of heads and slabs, to save only time and room.

**Test.** `CutsAndTagsTest.anIncrementIsAsSmallWithSlabs`, which is expected to fail. The other case with slabs allows one and a half heads more.

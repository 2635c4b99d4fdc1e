# A zone between two quoted texts refused every row

**Found by** an independent test of loading.

**How it showed.** `yyyy-MM-dd'T'HH:mm:ssXXX'['VV']'`, the spelling of Java's `ZonedDateTime`, read no time.

**Cause.** `TimePattern` cuts the zone's letters out. The quotes on both sides then met, and two quotes stand for one.

**Fix.** An empty optional section takes the letters' place.

**Cost.** None.

**Test.** Rows in `TimeReaderTest`.

# Below a feature line, a collection lost its crs

**Found by** an independent test of the fix for broken lines of GeoJSON.

**How it showed.** With `on_error=skip`, a collection in EPSG:4806 below a feature on one line was stored 12 degrees off. A pretty-printed feature there was 15 bad rows.

**Cause.** Each line was parsed alone, so the `crs` line was a bad row and the features' lines were good.

**Fix.** Lines are read alone only until an object spans lines: an unfinished line has `"features"`, or the next one starts with a key, or a line is past the limit. One parser reads the rest, as in 0.4.0.

**Cost.** Below such an object a syntax error stops the input. A line with `"features"` is parsed twice.

**Tests.** `MisreadsTest.whatSpansLinesBelowAFeatureLineIsReadWhole`.

# Hemispheres within a coordinate's object were ignored

**Found by** an independent test of [the fix for winds](wind-and-flag-refuse-good-rows.md). No release had it.

**How it showed.** `"latitude":{"degrees":33.03,"bearing":"S"}` was stored in the north, with 200.

**Cause.** A key that is named for a bearing is not searched, unless its name ties it to a coordinate. For JSON that looked only at the last key.

**Fix.** It looks at the whole path, which is worked out only for text that names a direction.
At first an outer key such as `gpsUnit` could then excuse the letters too, as a further independent test found. Only the last key can now; see `anOuterKeyExcusesNothing`.

**Test.** `HemispheresTest.unlessItsKeyIsWithinACoordinatesObject`.

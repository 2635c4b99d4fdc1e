# A west wind beside a flag refused good rows

**Found by** an independent test of the stated limits.

**How it showed.** A feed with the unread columns `wind` and `raining` got 400 once they held `W` and `N`.

**Cause.** Every unread cell counted as a possible hemisphere, whatever its name.

**Fix.** A column or key does not count if a word of its name starts with wind, heading, course, bearing or unit. It still does if the name also has lat, lon, lng or hemi,
or if it stands where a receiver puts a hemisphere in a table. The quick readers still hand such a row to the general one.

**Not chosen.** Counting only columns that are named like hemispheres would load oddly named ones at the wrong place, in silence. So a `W` under a name such as `dir` is still refused beside an `N`, with the option that settles it.

**Cost.** A list of five words.

**Test.** `HemispheresTest.aWindAHeadingOrAUnitIsNoHemisphere`. It failed without the fix. The case that first showed the bug now passes on a real node.

# The map said 25 m for a radius of 0

**Found by** reading, in an independent test of the map.

**How it showed.** A dropped file's point with `radius: 0` was sent with 0, but the note said that it reached 25 m.

**Cause.** The note took 0 for a missing radius.

**Fix.** Only a radius that is absent or null gets the note, as only those get 25 m.

**Test.** "a radius of 0 is not called missing" in `web/src/test/districts.js`, seen to fail without the fix.

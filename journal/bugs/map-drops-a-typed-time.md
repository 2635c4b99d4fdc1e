# The map dropped a typed From

**Found by** an independent test of the map in Chromium.

**How it showed.** Under Between, a From after To was refused with a warning. Typing a later To then put the old From back, with none. 0.5.0 has it too.

**Cause.** A change applied only its own bound.

**Fix.** It applies each field that differs from the time that is shown. That costs nothing.

**Test.** "a later time can be typed from left to right" in `web/src/test/time.js`, seen to fail without the fix.

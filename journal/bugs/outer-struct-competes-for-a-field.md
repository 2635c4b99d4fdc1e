# An outer key that held an object competed for a field

**Found by** an independent comparison with 0.6.0, after [the input's fixes](../where-a-field-comes-from.md). No release has it.

**How it showed.** `"Time": {...}` beside `"time"` in the outer object made all its rows bad. So did an outer object or array that was named like a tag.

**Cause.** The outer object is read by a row's code, in which such a key is a field's bad value.

**Fix.** An outer object's objects and arrays hold no field themselves, as in 0.6.0. Keys inside them still can.

**Cost.** None.

**Test.** `FieldSourcesTest.anOuterObjectOrArrayHoldsNoField`, seen to fail without the fix.

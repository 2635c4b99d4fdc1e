# A position in the outer object lost its S and W

**Found by** an independent test of clients.

**How it showed.** A station in Santiago sent its position once, beside its samples. They were stored in Afghanistan.

**Cause.** The outer object had a reader of its own, which kept only the keys of fields.

**Fix.** It is read as a row is. Its letters count for the rows that share its position, and for all rows if they are a pair. See [the design](../where-a-field-comes-from.md).

**Cost.** An outer object with an unrelated `S` and `W` needs `hemispheres=none`, as a row does.

**Test.** `FieldSourcesTest.anOuterObjectsHemispheresAreNotLost`, which fails on 0.6.0.

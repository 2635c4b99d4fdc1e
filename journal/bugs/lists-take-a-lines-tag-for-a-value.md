# In a list, a line's tag was stored as a value

**Found by** an independent test of clients.

**How it showed.** Lines with the tag `battery=2` went to `speed,battery`, and gave that dataset readings of 2.

**Cause.** A list's default names were passed on as if the user had given `value=`, which lets a tag hold the value.

**Fix.** The options remember whether the user named the values.

**Cost.** A feed that means it must give `value=speed,battery`.

**Test.** `FieldSourcesTest.aListTakesItsValuesFromALinesFieldsUnlessItIsTold`, which fails on 0.6.0.

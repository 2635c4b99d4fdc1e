# The names in JSON bodies stayed in the heap

**Found by** an independent test of the limits.

**How it showed.** 69 requests with new names of 45,000 characters ended a `512m` node.

**Cause.** Jackson's factory keeps up to 6,000 names, whatever their length.

**Fix.** A name may be 256 bytes, so the table stays near 3 MB. Turning the table off makes Jackson parse characters and not bytes, which the quick path for JSON cannot follow.
A factory for each request would still let one parser hold twice its body in names.

**Cost.** A body with a longer name is now refused, with that cause.

**Test.** `RequestMemoryTest.namesAreShort`.

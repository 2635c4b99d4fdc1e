# A declared tag in the outer object was stored as null

**Found by** an independent test of clients.

**How it showed.** A truck sent its id and class once, beside its points. They shared the id and lost the class.

**Cause.** Only the first dataset's needed keys were shared.

**Fix.** Each dataset's declared tags are shared too. One that follows more rows than can wait is refused.

**Cost.** Rows that lack a declared tag now wait for their outer object's end: about 300 ns a row in place of 200. An outer key that is named like a tag, and that no row has, must hold one of its names.

**Test.** `FieldSourcesTest.everyLayoutGivesTheSameReadings`, which fails on 0.6.0, and `TextWaysInIT`.

# A watch whose tag was gone slowed other queries

**Found by** an independent test of questions, in one run with no script.

**How it showed.** A watch of 15,000 features named a tag that its dataset had lost. With a step of 10 ms, other queries took 200 ms in place of 10.

**Cause.** Reading the filters failed, so every tick read them all again, on the event loop.

**Fix.** `http.CurrentScope` keeps the failure until the tags change again.

**Test.** `CurrentScopeTest`. It was not run on the old code, which lacks that class.

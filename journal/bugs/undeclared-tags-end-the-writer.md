# Tags that are not stored ended the Java writer

**Found by** an independent test of the tools.

**How it showed.** A batch of 50,000 readings with 28 undeclared tags got 413, and the writer stored nothing more.

**Cause.** The writer counted only rows, and took a 413 as final.

**Fix.** `BatchSender` halves a batch that gets 413, which also meets the lower limits of a small node or a proxy. A single reading that is too large goes to `onRejected`.
A tag whose name has a surrogate is left out, since it cannot be declared and could spoil the body. Text that is cut gets a mark, so that 63 blanks and `273` no longer pass for 27.

**Cost.** Such a batch is sent once in vain for each halving.

**Tests.** `BatchWriterTest.aBatchThatIsTooLargeGoesInParts` and `noTagSpoilsTheBodyOrIsCutToAnotherValue`.

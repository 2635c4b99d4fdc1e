# A long run of empty gzip members overflowed the stack

**Found by** an independent test of the clients.

**How it showed.** 20,000 empty members ended `import` with a `StackOverflowError`, and got a 500 from a node.

**Cause.** The JDK's `GZIPInputStream.read` calls itself at the start of each member.

**Fix.** `WholeGzip` answers that inner call with no bytes, and goes on in a loop.

**Cost.** None.

**Test.** `WholeGzipTest.anyNumberOfEmptyMembersMayFollowOneAnother`.

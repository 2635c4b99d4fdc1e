# `export -o /dev/stdout >> all.csv` replaced the file

**Found by** independent reading of the code.

**How it showed.** Of three exports, only the last was left.

**Cause.** The name led to a regular file, which was replaced like any other.

**Fix.** The names of open descriptors are streams, and are appended to.

**Test.** `KeptTagsIT.anExportToTheNameOfStandardOutputIsAppended`, seen to fail without the fix.

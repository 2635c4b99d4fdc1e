# --time @timestamp read a file named timestamp as arguments

**Found by** a reading of the command line's code.

**How it showed.** If the working folder had a file of that name, its words took the column's place.

**Cause.** picocli expands `@FILE` by default.

**Fix.** That is switched off. The manual never offered it.

**Cost.** None.

**Test.** `DataCommandsIT.aColumnsNameIsNeverAFileOfArguments`.

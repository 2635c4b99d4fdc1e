# A file that is not UTF-8 was refused with "Input length = 1"

**Found by** an independent test of other programs' formats.

**How it showed.** PowerShell had saved a list of sensors in UTF-16.

**Cause.** `Files.readString` failed, and its message was printed bare.

**Fix.** `TextFile` reads users' small files: UTF-8, or UTF-16 with its mark, and otherwise it names the file.

**Cost.** Nothing.

**Test.** `TextFileTest`.

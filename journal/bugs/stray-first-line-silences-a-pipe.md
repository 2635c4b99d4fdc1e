# After a stray first line a pipe stored nothing, and said "dropped none"

**Found by** an independent test of clients.

**How it showed.** A retained `online` came before 50 JSON readings, and then SIGTERM.

**Cause.** The first line made the input pass for CSV, whose header was awaited. A stop raised no pending fault.

**Fix.** A pipe whose apparent format gives no reading is read as NDJSON or line protocol, if that gives one. After ten lines with none, `import` says why. A stop counts the rows that still waited for a header or an outer object, and names the cause. A live pipe also sends the rows above a bad one. One that fails in its first second does not, since that is a file with wrong options as often, and its first rows may be misread.

**Cost.** Files are not tried in other formats, since their refusal is prompt.

**Test.** `LivePipeTest`. The script stores 50 of 50.

# Requests and files that were half understood

## The problem

Used as people use it, 0.3.1 answered 200 to input that it had misread: a `DELETE` with a filter in its
body, two files through one pipe, `curl -d` without line ends, `IST` in a time, an export cut inside a
number. Each needed a rule that refuses the mistake and no ordinary file.

## A second header

Skipping it as a bad row swapped the next file's coordinates. Following it would need a new tokenizer in
mid-stream, since the separator may change too. So an equal header is passed over and any other is refused.

A bad row is a header if it names two fields, or one and holds no digit. FastCSV reuses its buffer, so
the cells must be copied before the row is known to be bad.

| design | time against 0.3.1, for requests of 1,000, 16 and 1 rows |
| --- | --- |
| copy every cell | too noisy to state; slower in 9 timings of 12 |
| copy only cells that are faulty or ignored | 1.04, 1.05, 1.14 |
| that, and test for a whole number before seeking its point | 1.04, 1.05, 1.15 |
| **that without the test, with a short path for plain cells and the usual header** | 0.98, 0.91, 0.57 |

The last three are medians of six JVMs, each with both versions in two class loaders and 300 alternating
passes, on a busy machine. One version against itself gave 0.95 to 1.05. 0.3.1 took 250 to 350 ns a row.

## An export that breaks

A pipe carries no exit status, so the text itself must show the break. A trailer on whole exports would
be exact, but every reader of the CSV would have to learn to drop it. So only a broken export differs:

- A node that sees the failure ends with a quote that is never closed, which no strict reader gets past.
- A killed node writes nothing more. So every piece that it sends stops before a line end, and `import`
  refuses piped text that starts as an export and ends inside a line. The kernel may still cut a piece
  just after a line end, about one time in 70. No number is then cut short, but only the sender's exit
  status tells. `gridfold export` sees the broken connection, and has no such gap.

nginx asks in HTTP/1.0 by default, where a reply ends when the connection closes. The socket's linger is 0
until the last byte is written, so any earlier close is a reset, also that of a killed process, and nginx
then breaks its own reply. Counting the bytes first would mean reading everything twice.

That failed over TLS, where nginx 1.22 takes a reset for an orderly end and gave a part with exit status 0.
It does read chunks whatever version it asked in, as curl does. So over TLS a stream always has chunks.

## A client that shuts its sending side

TCP shows that and a full close alike. Answering both would keep abandoned queries running under overload,
and probing with early bytes breaks simple clients. So a close within 200 ms of the request is answered,
and a later one cancels a query. A write is answered either way.

## Zone names

`java.time` maps an abbreviation to any one region that uses it, and then ignores whether it said summer
or winter. The name is now cut out of the text, and compared with what `tz` calls itself at each offset
that is valid then. Accepting generic names too was wrong: Vienna's is `CET`, all year.

## Also found

- Two ditto marks in a column of notes made one valid quoted cell of the rows between them.
- A byte-order mark in the middle of joined files became part of a sensor.
- `1.79914E+12`, as a spreadsheet saves a time, was stored up to 83 minutes off.
- `HH:MM` read the rows whose minute equals their month, and `ss.n` read `.25` as 25 ns.
- A quoted `'Z'` in a pattern was read in the zone of `tz`.
- `lat=lon` alone took both coordinates from one column.

Of 123 variants of three small files, the only one that changed a result in silence put blanks around a
sensor, which is stored as sent.

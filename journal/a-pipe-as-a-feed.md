# A pipe as a feed

**The problem.** In a review of 0.5.1, `import -` got one row and then SIGTERM. It exited with 143, said nothing and had stored nothing, in 3 runs of 3.
Behind `mosquitto_sub -q 1` that lost 3,000 messages, which the broker did not send again. The rows were waiting for a request of 10,000 to fill.

## Sending each second

The parsers pull their bytes, so a parser that waits for the pipe holds the rows.

| option | why not, or why |
| --- | --- |
| a timer that takes the rows | It needs a lock around each row, on the write path's own parsers |
| end the input at each pause, and begin another | A pause may fall inside a quoted cell or an array, and the header would be lost |
| feed empty lines during a pause | They change a quoted cell, and every line number |
| hand the rows on from inside the read | Chosen. `Pipe` has a thread that waits for bytes. The parser's own thread polls, and ends its batch once a second. The parsers need no lock |

That alone sent nothing, since five places waited for bytes that they did not need.

- The format, the seal and other formats' marks were judged on 2,048, 16,384 and 265 bytes. After a second, any start that holds one good reading now does. A whole line is not enough: `[` would pass for CSV, and a header alone does not show an export.
- GeoJSON waited for 16 KiB to learn whether it has a feature on each line. After that was mended, `PushbackInputStream` still read on past its own bytes, which `LivePipeTest` found.
- A whole line that was not plain waited for the next, since it failed at the buffer's end. The first fix also took arrays of JSON off the quick path, which `PlainRowsTest` found.

## Stopping

A stop must not look like the pipe's end, or `47.` of `47.5` would be stored. So `Pipe` throws in place of ending, and a row that has not ended is left out.
Ctrl-C also ends the writer, and that end may arrive first. So an end amid a line waits 200 ms for a signal.

The import then has 5 seconds, since Docker kills after 10. After them it calls off its requests and parses the rest only to count it. Counting line ends was not chosen, since a line need not be a row.

**What is left.** SIGKILL, a crash or a bad row still loses what is under way, since a pipe has no acknowledgements. A pipe whose first rows are all bad says so only after 16 KiB, or at its end.

**Tests.** `LivePipeTest` has eight forms, and `StoppedImportIT` a real signal.

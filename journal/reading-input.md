# Reading input

## The problem

Every reading passes through the CSV reader once: up to 7 million a second in requests of 1,000, or
50,000 requests a second of 1 to 16. The aims were 120 ns a row and a few microseconds a request.
Rounding must follow the digits, and no ordinary file may be misread silently.

## Options

`InputBenchmark`, in the server's tests, holds all four designs. The rows are 70 bytes, with random
signs and widths. The machine was overloaded in both runs (load averages of 27 and over 100), so this
is the best of nine passes in each run; medians were up to half as much again.

| design | ns a row, 1,000 rows | µs a request, 16 rows | µs a request, 1 row |
| --- | --- | --- | --- |
| FastCSV records, `BigDecimal`, `OffsetDateTime` | 1,498, 1,229 | 21, 19 | 1.5, 2.1 |
| **FastCSV callbacks and our number and time parsers, on a string** | 259, 310 | 3.9, 6.5 | 0.9, 0.8 |
| **the same on a stream** | 218, 214 | 11, 9 | 9.6, 6.8 |
| our own byte scanner: one spelling, no quotes, no checks | not run, 88 | not run, 1.3 | not run, 0.1 |

A JSON array cost 361 and 464 ns a row, and NDJSON 732 and 664.

Timed part by part in shorter passes, the chosen design's best was 170 ns: 66 in FastCSV and decoding,
55 in the three decimals and 22 in the time.

## The choice

FastCSV with callbacks. Small bodies are decoded in one piece, because a stream's buffers cost more
than a small request's rows. The header is read anew each time; at under a microsecond, a cache
would save nothing worth its code.

**This misses the 120 ns aim.** The byte scanner would meet it, but only as a second reader beside
FastCSV, with every check written twice. It would save about a twentieth of a core at 400,000 rows a
second, and about one core at 7 million. It was built later, for plain rows only: see [the cost of a row](the-cost-of-a-row.md).

## What failed

- A short path in `Decimals` for numbers that need no rounding took 55 ns in place of 60, within the
  noise, and was dropped. Mispredicted widths and signs are the likely cost.
- The first export (0c9bb3f) made a string of each cell for FastCSV's writer: 245 to 300 ns a row.
  Writing digits as bytes takes 150 to 170, and leaves only unusual sensors to FastCSV.
- NDJSON first gave each line to Jackson as it was. Jackson guesses each line's encoding, and a
  UTF-16 file split at the LF byte is one byte off from its second line on, which changes letters
  past Latin-1 silently. A line must now start with `{`.

## Ambiguous input

- `1,234` is a thousand or one. Guessing from the separator misreads English numbers in a file with
  semicolons. Positions are never grouped, so their mark is evidence, and a value that disagrees with
  it is refused.
- An unquoted `47,5` shifts a row by one cell, and both halves are valid numbers. Rows of the wrong
  width are therefore refused, though a lenient reader would take most of them.
- Bytes that are not UTF-8 all decode to U+FFFD, so two sensors could merge and lose a reading.
  Refusing that character costs only names that were damaged before.

168 variants of three small files (other separators, quotes, line ends, titles, number and date
spellings) gave no silent misread: each gave the clean rows or a refusal.

# Checking what is read

## The problem

A bit may flip in a mapped file after it was opened, and must never reach an answer. So each read is
checked, several hundred times a query.

## Options

`CheckBench` in `experiments/store` copies a block out of memory and checks it. Nanoseconds, on a busy
AVX-512 machine:

| | 112 bytes, cached | 960 bytes, cached | 960 bytes, from memory |
| --- | --- | --- | --- |
| copy only | 7 | 29 | 196 |
| CRC32C | 11 | 76 | 349 |
| weighted sum, scalar | 17 | 43 | 316 |
| weighted sum, vector | 18 | 37 | 201 |

## What was chosen

The vector sum, for each column of each leaf, so that a query checks only the columns that it uses. Its
few instructions hide in the wait for memory; it is 5 to 8% of a query's profile. It finds any change
to a single word, and its seed finds a block in the wrong place, but it has none of a CRC's guarantees
for bursts across words. Whole files therefore keep a CRC32C, for copying and scrubbing.

The check runs on a copy, and the same copy is then scanned. Checking the mapping and reading it again
would leave a gap.

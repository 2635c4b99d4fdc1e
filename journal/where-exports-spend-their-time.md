# Where exports and imports spend their time

DuckDB exports 12 million rows 2 to 6 times as fast as 0.5.1, and imports them 4 to 9 times as fast. The aims were 3.9 s for an export as CSV, 5 s as Parquet, and 8 s for an import. **None of them has been shown.**
The machine had two to six times as many busy threads as cores, so only CPU times mean anything here.

Profiles of 12.5 million tagged rows, 959 MB as CSV, in seconds of CPU:

| | the command | the node |
| --- | --- | --- |
| export as CSV | its main thread 5.0: dropping empty lines 1.6, finding the last line 1.6, writing 0.9. The JDK's client 2.4 | printing 3.3, one page at a time; scanning 2.3; sending 0.7 |
| as Parquet | the main thread 10, which parses and then encodes. The library's threads 14, of which 8.6 spin while they wait for the next 4,096 rows | the same |
| import of CSV | parsing 5.4, on one thread; printing the rows as CSV again 4.0; compiling 4.4 | parsing that 4.4; storing about 11; compiling 4.5 |
| import of Parquet | over 20 with `--dry-run`, mostly on one thread. Each cell is spelt as text and parsed, so that one set of rules judges every format | |

## Changed

- `ExportEnd` jumps to a buffer's last line, and the command copies a buffer as it is if that has no quote and no empty line. Both use `String`'s searches, which the JVM does in vectors.
- The JDK's client gets buffers of 128 KiB for `export` and `backup`.
- Parquet is encoded beside the parsing, in pages of 32,768 rows. The file is the same, byte for byte.
- Numbers are printed two digits at a time.

They were timed only together, on 8 million rows, in turn and three times:

| the command's CPU, s | before | after |
| --- | --- | --- |
| CSV | 9.3, 10.6, 9.1 | 6.6, 5.7, 5.6 |
| Parquet | 26.8, 29.5, 25.0 | 19.8, 17.2, 15.6 |

Wall times were from 8 to 37 s for CSV and from 12 to 67 for Parquet, and followed the machine's load.

## Next

| | would save |
| --- | --- |
| the node prints several pages at once | its 3.3 s, which are now the floor of a CSV export |
| `import` and a Parquet export move rows in the backup's binary form | printing and parsing them once more: 8 s of an import's CPU, and 7 of an export's |
| `import` parses a file's parts, or a Parquet file's groups, on several threads | its floor of 5.4 s, or 20. Line numbers in errors, and the rules that look at earlier rows, must then be kept |

## A second look

[On a quiet machine](long-windows-and-many-roads.md#beside-the-peers) all four aims are missed, by 1.3 to 2.6 times.

| change | gain by itself |
| --- | --- |
| print eight digits in one word, and a date or a time of day as one number | a row takes 135 ns for 151. We had expected half: digits were 40% of the samples, but probably hid the wait for the page's fresh memory |
| no dictionary for a Parquet file's times and places | the command's CPU for 12 million rows went from 17.8 s to 14.5, and the file from 234 MB to 210 |
| zstd at level 1 | 12.8 s, and 226 MB |

An import of CSV is flat. The node has 60% of its CPU: parsing 13% of that, seeking repeats and decoding 18, folding 11, sealing 11, compiling 13 and collecting 8. The command parses for 30% of its own, prints for 18 and compiles for 22.
So a binary body would save about a sixth, and 8 s on four cores needs a cheaper row in the store as well.

## A third look

The stages of an export took turns. The node printed a page only once the last had left, and the command stopped reading for a sync after every 8 MB.

| change | gain by itself, on a busy machine |
| --- | --- |
| the node prints a page while it sends the last; the command writes its file on a thread of its own | 7.3 s to 6.6 as CSV, for the second of those. The first was not timed alone |
| a minute's text is repeated, zeros are dropped in one word, and the seal copies a page once | a row takes 190 ns for 224 |
| **Parquet is written from binary pages** (`format=pages`), so no text is printed or parsed | the node's CPU went from 6.7 s to 5.1, and the command's main thread from 4.5 to 1.3. The frames are those of a backup's part, so they have checksums and an end, and no restore takes them |
| two threads for the library's encoding, not four | 9.7 s of CPU for 11.5 |
| less inlining in the command | its compilers take 20% of an import's CPU for 29. The parallel collector with a small young generation lost: it took 5 to 10% |
| an angle of up to three digits is read at once | within the noise: 205 ns a row for both |

The file has a floor of its own: `dd` took 4.8 s for the same gigabyte, nearly all of it in the kernel, for fresh pages of the virtual machine.

An import is as flat as before. Of Parquet's, 44% is the one thread that spells cells and judges them: spelling 19, and judging 13. Cheaper spelling would save a tenth. Passing typed cells would save a third, but needs the rules for times and positions a second time. Neither is built.

A restore sent four commands for each dataset, of which one made a dataset that its marks had just made. Without that, 106 datasets take 8.0 s for 11.2. The note and the end of the marks cannot share a request, whose line holds only one list of times.

On a quiet machine, with the node and the command on the same four cores, and with equal totals afterwards:

| seconds | now | before, in an earlier run | the aim |
| --- | --- | --- | --- |
| export as CSV | **6.9, 4.8, 5.0** | 6.6, 5.7, 6.0 | 3.9 |
| as Parquet | 4.7, 4.2, 4.6 | 8.5, 7.1, 7.8 | 5 |
| import of CSV | **9.8** | 12.7, 10.7, 10.6 | 8 |
| of Parquet | **16.9** | 20.7, 16.0, 17.3 | 8 |

The first export spent 6.9 s in the kernel, and the others 1.9. A CSV export's floor is still the node's one printing thread, which waits whenever a page is slow to come.

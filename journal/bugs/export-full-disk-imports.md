# A broken export imported as whole

**Found by** an independent test of the clients. A cut just after a line end in a pipe was [known](../half-understood-input.md#an-export-that-breaks).

**How it showed.** `export > FILE` failed on a full disk, and `import` took the file with status 0, storing 13.58 as 13.5. It also took the empty file of an export that never began,
and what `curl` had saved from a killed node.

**Cause.** Only the last bytes could tell of a break. But a full disk or a killed node's kernel chooses those, and a part that ends at a line end is a valid export of fewer rows.

**Fix.** An export must say at its start that it is one, and where it ends.

| mark | why not |
| --- | --- |
| a trailer or an empty last line | every reader would have to learn to drop it, and earlier exports lack it |
| a quoted header, CRLF or extra zeros in some rows | breaks programs that split lines, or that sort and compare two exports |
| refusing any file that starts like an export and has no last line end | refuses ordinary files, and misses a cut at a line end |
| **the order of the rows**, which was never promised | chosen: the set of lines stays byte for byte the same, in every format |

`ExportSeal` sorts the first 12 rows by hash, which says "export", and the next 20 by a hash seeded with the last row, which names that row. `import` refuses an input that has the first and never meets the row.
It holds one batch back meanwhile, so a number that lost digits is never stored. Exports may still be joined and added to. A filter spoils one only if it keeps the first 12 rows and takes the last, or many of the next 20.
`--partial` loads that, or the `head` of an export.

An independent test of this fix found that a whole export of 12 to 32 readings was refused, if they had been imported from another export and came back in its order. Such an export now swaps its first two rows.

Besides, `export` takes a write back that a file took only in part (`WholeWrites`), and `import` exits with 1 for a file with no row, as the manual said.

**What is left.** [Short exports](short-export-imports-cut.md) have a seal of their own. A part of under 12 rows has none, nor have exports of earlier releases. The earlier checks still apply to them. A node sends at least that much in one piece, and `export` itself never leaves
such a part, so it takes another tool to cut there. No mark can cover every cut: the first few bytes of an export are those of an ordinary file.

**Cost.** One hash for each imported row of an export. An ordinary file passes for an export once in 479 million, and is then refused with its cause.

**Tests.** `CutExportTest` cuts each format at every byte past the opening rows, as a pipe and as a file. `SafeCommandsIT.whatAFailedExportLeavesInAFileIsRefused`.

# A legal sensor could not be read back from Gridfold's own CSV

**Found by** an independent test of the clients.

**How it showed.** One reading with the sensor `"a\nb,08:00,52.5,13.4"` made backups impossible to restore, stopped the Kafka ingest at every start, and broke exports.

**Cause.** The check for [stray quotes](stray-quotes-splice-rows.md) took the quoted sensor for hidden rows, and `restore`, `import` and `export` all carry readings as CSV.

**Fix.** A cell that fits a sensor is held to be rows only if its first line completes the row that it is in. That loads the exports that users already have. One kind of name stays ambiguous:
`,2024-03-05T08:01:00.000Z,1,2,3\n` is written just like two ditto marks in the sensor's column. So for a sensor with a comma and a line end, `CsvExport` quotes the time as well. Any reader of CSV gets the same cells,
and stray quotes cannot give that text, since the hidden row's own quoted time would have closed them. Such a name in an export from before 0.4.1 is still refused, with its line; in a backup it restores.
A sensor that spelt `ustar\0` at byte 257 made a batch look like a tar archive, and no longer does.

Refusing such names would not have helped the backups that hold them. A further guard character would have changed the name for other readers.

**Tests.** `RoundTripTest.exportThenWriteIsTheIdentity` now draws names from pieces of rows. `RoundTripTest.aSensorMaySpellTheMarkOfAnotherFormat`, `StrayQuotesTest`, `EveryReadingComesBackIT`.

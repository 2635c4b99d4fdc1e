# `export --format table` did not import

**Found by** independent tests of loading and of the clients, against the manual, which says that every export imports to the same readings.

**Cause.** Nothing read the table, and it lost a sensor's control characters and trailing blanks.

**Fix.** A table shows such a sensor as a string of JSON. `import` knows the table by its header, and `TableExport` turns each line into NDJSON. Any line that is not exactly a row stops it.
A table from before 0.4.1 has `?` for a control character, and loads with that.

**Tests.** `EveryReadingComesBackIT`, `CutExportTest`.

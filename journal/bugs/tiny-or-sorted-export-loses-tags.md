# A tiny or sorted export lost its tags

**Found by** an independent test of the fixes of input.

**How it showed.** `import` loaded it into a dataset with no tags, with status 0 and a notice. Posted exports of 32 rows or fewer, and those in Kafka records, got no notice.

**Cause.** Only the order of rows showed that text is an export.

**Fix.** `import` looks for the source (`ExportSources`): a dataset that has these tags, and a reading with the first row's time, place and value.
A node and the ingest know a whole export from 20 rows on, whose order comes by chance once in 19 trillion.

**A failed attempt.** At first any text with a source was refused. That refused the very file which had filled the source, and three tests of ordinary use failed.
So text in order of time still loads, unless that is also a tiny export's order.

**A second failed attempt.** A node put quotes around the tags' names in the header, and `import` refused such a header unless they were declared. `other-clusters-tiny-export-loses-tags` then held.
But 0.5.0's `export -o FILE` no longer knew its own file: its second run against that node exited with 1, and with 0 without the quotes. An upgrade of the nodes would stop nightly exports, so it was not kept.
Sparing that command would leave every other program that splits the header at commas, and the mark does nothing for JSON.

**What only such a mark could settle.** An export from another cluster that has lost its order, or one that was sorted by time, can have the same bytes as a program's own file with unused columns, and meet the same cluster.
The manual promises that such a file loads. `other-clusters-tiny-export-loses-tags` shows it. A token that may not read the source finds none either.

**Cost.** For such text, one list of the datasets, and one small query for each that has the tags.

**Test.** `KeptTagsIT.soIsOneThatIsSortedOrTinyWhileTheClusterHasItsSource`, `DroppedTagsTest.aShortExportNeedsItsTagsDeclared` and `KafkaDatasetsIT.aRecordThatIsAnExportNeedsItsTagsDeclared`, seen to fail without the fix. The script now holds.

**A second independent test** sorted an export whose first sensor filled the bytes that are looked at, so it passed for sorted by time. Only text that starts with several sensors does now. The first test has that case, seen to fail before.

**Why no fix is left.** A mark would have to outlast `sort`, so it must be in the header, in the cells or on a line of its own. The header was tried.
A further column or line breaks the programs that read exports as 0.5.0 describes them, and an odd spelling of a cell can be a program's own. No mark helps the exports that exist already.

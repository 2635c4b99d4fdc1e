# Ordinary input was refused

**Found by** independent tests of public files, the tools and the clients. Each test below was seen to fail without its fix.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| a date that is kept as its midnight could not join a clock | the texts were only joined | the midnight is dropped | `SavedFilesTest` |
| a timestamp in the year 56134 got the advice to give a pattern | it passed for another spelling | the message names the unit | the same |
| `InfluxDBClientFactory.createV1` got 401 or 400 | it sends `Token user:password` and the bucket `speed/` | both are read, and `speed/autogen`. Another name after the slash may be another quantity | `InfluxTest` |
| a `Reading` with the undeclared tags `west` and `north` was rejected | they passed for hemispheres | the client sends `hemispheres=none` | `KeptTagsIT.aReadingsTagsAreNoHemispheres` |
| districts with a property such as `"where": "Mitte"` got 400 | it was always a filter | it is none if the dataset has no tags and the text compares nothing | `ForeignWhereTest` |

## Looked at, and left

- **Text with two meanings.** `18:07-05:00`, a note with two wide lines, optional last cells, a comment with cells, and cut exports with no seal keep [their proofs](../text-with-two-meanings.md).
  The same goes for damage that leaves valid input: a rounded id that is written in full is also an id, and a lone `W` is also a heading.
- **`52,13,47.5,` is called a decimal comma.** A rule that let it load was undone: an independent check showed that `52,5,13.4,`, which lacks its value, then loaded wrongly. The message names `decimal=point`.
- **Two ingests that first start together at `latest`.** Each picks its starts before it looks for a commit and finds none. So whichever wins, no start is later than the log's end at the group's first commit,
  and nothing that is sent after a start was announced is skipped. This is from reading.
- **An import that stops at a second quantity** has claimed the first, and has stored its rows, so the claim is true.
- **A decimal id** is stored as `17.0000000000`, as its copy in CSV is. Another name would count a file twice that is loaded again.
- **A duration** is a plain integer in Parquet's own schema. **Half floats** stay refused, and the message now says what to write.
- **A second `Query.where`** replaces the first, like every other setting. The manual now says so.

## Variants

Of 197 variants of five tagged samples (CSV, NDJSON, JSON, GeoJSON and line protocol), 128 gave the clean result, 48 were refused with their cause, and 21 held a change that was made on purpose. None was misread. The outcomes were the same before and after these fixes.

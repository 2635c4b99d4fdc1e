# A live feed through a pipe stored nothing

**Found by** an independent test of [the check of an import's end](import-stores-rows-that-its-end-voids.md), which caused it. It was never released.

**How it showed.** A pipe stayed open, and got 100 whole GeoJSON collections, or 100 gzip members, of 1,000 readings each. After 20 s and SIGTERM none was stored. 0.5.0 stored them all.

**Cause.** A pipe's rows waited for its end, in up to a sixteenth of the heap, which is hours or days of a feed.

**Fix.** They go on as they are read, as in 0.5.0. Letting them go at the end of each collection or member was not built, since one endless gzip stream would still wait.

**Cost.** `long-pipe-stores-wrong-readings` now covers every pipe that fills a request before its fault shows.

**Tests.** `VoidingEndTest.aFeedOfWholePartsDoesNotWaitForItsEndNorIsCalledSafe`, `live-pipe-stores-nothing`.

# A new group stored nine readings under a wrong `--tag`

**Found by** an independent test of the fixes of input.

**How it showed.** They had null tags for good, and since they were committed, a restart only warned.

**Cause.** The check needed ten readings, and earlier ones were stored meanwhile.

**Fix.** They wait unstored until the key comes. At the tenth, or at the end of `--exit-at-end`, the run stops, as `import` does.

**Cost.** A slow feed's first readings may wait, which the ingest says. A group that commits only empty or bad records first no longer counts as new at its next start.

**Test.** `KafkaDatasetsIT.aNewGroupStopsAlsoIfThoseRecordsComeOneByOne` and `theFirstFewReadingsWaitForANamedKey`, seen to fail without the fix.

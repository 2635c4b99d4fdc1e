# `--tag` named a key that no reading had

**Found by** an independent test of input with tags.

**How it showed.** JSON with `position.bearing` and `--tag heading=bearing` was stored with null headings.

**Cause.** Only a header was checked for the named column.

**Fix.** The parsers note which tags' keys they have met (`NamedTags`). `import` reads its files until each is found, before it
stores anything. A pipe is judged by its first batch. The ingest stops a new group, and warns one that has worked before, whose
tag may be rare. An HTTP write is unchanged, since any one request may rightly lack the key.

**Cost.** Files are read twice up to the first such key. An input that rightly never has it needs the option left out.

**Tests.** `KeptTagsIT.someReadingMustHaveANamedKey` and `KafkaDatasetsIT.aNewGroupStoresNothingIfNoRecordHasANamedKey`, seen to
fail without the fix.

# A registry that was a second behind cost a new schema's records

**Found by** an independent test of other programs' formats and services.

**How it showed.** 100 of 200 records became dead letters, since the registry's node did not know their id yet.

**Cause.** The first 404 was final.

**Fix.** The ingest asks again until the record is a minute old, and for six seconds at least. A reference that stays unknown stops the ingest, since its record's id is real. See [the decision](../what-holds-an-offset.md).

**Cost.** Junk with a new id holds the feed up once, for up to a minute. A registry that is further behind still gives dead letters.

**Test.** `SchemaRegistryTest.aRegistryThatIsBehindIsOutwaited` fails without the fix.

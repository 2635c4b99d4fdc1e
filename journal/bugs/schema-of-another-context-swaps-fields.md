# Another context's schema swapped latitude and longitude

**Found by** an independent test of other programs' formats and services.

**How it showed.** A registry had two contexts, each with a schema 1. Fifty buses were stored at 13.4 N 52.5 E.

**Cause.** The ingest named no subject, so it got the default context's schema. It kept schemas by id alone.

**Fix.** It asks with `subject=TOPIC-value`, keeps schemas by topic and id, and seeks references in their schema's context. If that gives 404 it asks with no subject, as readers do whose subjects are named after records.

**Cost.** A request for each topic and id. It was tried only against mocks. One of the test's own mocks broke on any query, and had to be mended.

**Test.** `SchemaRegistryTest.aSchemaAndItsRetiredReferencesAreSoughtInTheirTopicsContext` fails without the fix.

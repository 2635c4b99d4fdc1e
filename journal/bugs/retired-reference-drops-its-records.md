# Records whose schema referred to a retired version were called bad

**Found by** an independent test of other programs' formats and services.

**How it showed.** 80 of 200 records became dead letters, since a type that their schema referred to had been soft-deleted.

**Cause.** A registry serves such a version only with `deleted=true`, which its own readers send.

**Fix.** Each reference is asked for with that. A schema that still cannot be read stops the ingest, and makes no record bad.

**Cost.** None.

**Test.** `SchemaRegistryTest.aSchemaAndItsRetiredReferencesAreSoughtInTheirTopicsContext` and `aSchemaThatCannotBeReadIsNoFaultOfItsRecords` fail without the fix.

# An optional tag made every record of an older schema bad

**Found by** an independent test of the clients and connectors.

**How it showed.** With `--tag 'heading=bearing?' --missing zero`, the 500 records whose schema had no `bearing` became dead letters.

**Cause.** To notice a renamed value, each schema was checked for every name in the options.

**Fix.** A registry's schema is checked only for the values. Rows are judged by their own keys, as in JSON.

**Cost.** `--schema` and `--descriptor` now take an optional tag that they lack, as a CSV's header does.

**Test.** `SchemaRegistryTest.anOlderSchemaMayLackAnOptionalTag` fails without the fix.

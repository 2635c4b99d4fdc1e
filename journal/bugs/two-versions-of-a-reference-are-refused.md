# A schema that reached two versions of one type could not be read

**Found by** an independent test of other programs' formats and services.

**How it showed.** A schema referred to version 2 of a type, and to another type that still referred to version 1. The parser refused to define it twice.

**Cause.** References were told apart by their paths.

**Fix.** They are told apart by their names too, depth first, and the first counts, as it does for the registry's writers.

**Cost.** None.

**Test.** `SchemaRegistryTest.ofTwoVersionsOfATypeTheFirstThatIsMetCounts` fails without the fix.

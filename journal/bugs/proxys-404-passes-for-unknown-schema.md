# A proxy's 404 passed for the registry's

**Found by** an independent test of the clients and connectors.

**How it showed.** While the registry was down, a proxy with no route gave its own page. 250 sound records became dead letters.

**Cause.** Any 404 was taken for the registry's word.

**Fix.** Only a 404 whose JSON has a code from 40400 to 40499 is. One with no code is outwaited, and the registry's plain 404, for a path that it does not serve, ends the ingest.

**Cost.** None.

**Test.** `SchemaRegistryTest.aProxys404IsOutwaited` and `aPathThatTheRegistryDoesNotServeIsNoFaultOfTheRecord` fail without the fix.

# The Java client erased every car when its query named one

**Found by** two independent tests, of erasing and of the clients.

**How it showed.** `erase(id, query.ofSensors("car-3"), List.of())` erased all 1,000 readings, where the same query counted 100.

**Cause.** `Json.erasure` sent the query's parameters and the third argument, never the query's sensors. An empty list meant all.

**Fix.** `erase(id, query)` takes exactly what the query counts. The form with a list refuses an empty one, and one that differs from the query's. Reading the query's sensors when the list is empty would have fixed this case, but a look-up that finds no car would still have erased the fleet.

**Cost.** A program that passed an empty list on purpose must drop that argument. It fails before anything is sent.

**Tests.** `GridfoldTest.anErasureTakesNoOtherSensorsThanItWasGiven`, seen to fail on 0.6.0.

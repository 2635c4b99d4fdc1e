# Protobuf dropped the stopped cars

**Found by** an independent test of the clients and connectors.

**How it showed.** With `position {x, y}` and `velocity {x, y}`, half of 100 cars stood still. The count was 50 and the average 20, not 100 and 10. With `lat.deg` and `lon.deg`, two empty messages were stored at 0, 0.

**Cause.** The rule for a position that is not on the wire went by a path's last step, once for each type of message.

**Fix.** Both decoders follow whole paths (`Place`), with the keys that rows are read by. The rule is kept for each row. See [the decision](../typed-fields.md).

**Cost.** None.

**Test.** `TypedFieldsTest.aStoppedCarIsZeroThoughItsVelocityHasThePositionsType` and `aPositionInTwoMessagesNeedsOneOfItsNumbersInEachRow` fail without the fix.

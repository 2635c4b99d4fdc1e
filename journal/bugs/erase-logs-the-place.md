# `erase` left the driver's place in the log

**Found by** an independent test of erasing.

**How it showed.** The node logged an export with the box of a house, just before the erasure's id. A proxy also logged the sensor, which was in that URL.

**Cause.** The command counted by an export of each sensor, and `Usage.describe` hid only the id.

**Fix.** The command counts with the ids in a request's body. The log hides the place of any request that names a sensor.

**Left.** `sensors` chooses among a billion readings at most. Beyond that the command still exports, so a proxy may log the id, as the manual says. A slow count for a rule without sensors is logged like any slow query.

**Test.** `UsageTest`, and the search of the log in `ErasureRulesIT`.

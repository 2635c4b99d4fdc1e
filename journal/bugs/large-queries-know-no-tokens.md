# One customer's large queries got all of another's refused

**Found by** an independent test of limits; the line for percentiles by reading.

**How it showed.** Beside 60 clients of one token that asked for circles, every piece, grid and series of another token got 429. Beside grids, 28% did.

**Cause.** Only the gate for small queries knew tokens. The count of large reads, their pool, the line for tallies and the gateway's memory were first come, first served.

**Fix.** See [large reads by token](../large-reads-by-token.md).

**Cost.** The modest token now had none refused, with a median of 7 ms beside grids and 28 ms beside circles, on three busy cores.

**Tests.** `SharedGatewayTest.aTokenThatFillsTheMemoryMakesRoomForAnother`, seen to fail on 0.6.0; `LargeReadsTest`; and `regressions/large-queries-know-no-tokens.py`.

# A failed `delete` of 0.5.1 ran after it had said that it expired

**Found by** reading, and shown by an independent test of the known limits.

**How it showed.** A proxy held the old command's deletion. The command waited "until it has expired" and failed. The proxy then passed the request on, and the dataset was gone.

**Cause.** 0.6.0 replaced the deadline by a request that voids, which the commands and the Java client of 0.5.1 never send.

**Fix.** `AdminCommands` refuses with 400 whatever drops readings and comes from that client. It judges by the rule that asks for an admin cut, and not by path, so a longer retention still runs.

Clients before 0.5.1 are not refused. They never said that a request expires, and they cannot be told from any other program on the JDK's HTTP client.

**Cost.** Those commands and clients must be upgraded before they delete, shorten a retention or accept a loss.

**Tests.** `AdminCommandsTest.aClientThatCountsOnExpiryDropsNothing`, `OlderCommandsTest`.

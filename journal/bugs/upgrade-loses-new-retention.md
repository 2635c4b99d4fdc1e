# Amid an upgrade, a creation with a retention got 200 and set none

**Found by** an independent test of the rolling upgrade.

**How it showed.** `PUT /v1/datasets/speed?retention=30d` through an upgraded node got 200, and the dataset kept everything.

**Cause.** A leader of 0.4.0 ignores a creation's retention, and the gateway checked only that the dataset then existed. The same happened if a write made the dataset in that moment.

**Fix.** If the dataset appears with no retention, the gateway sets it before it answers. A feature level would refuse the request for the whole upgrade, and would bar going back to 0.4.0.

**Cost.** One more commit in that case. A node of 0.4.0 still ignores the parameter itself.

**Test.** `AdminCommandsTest.aCreationKeepsItsRetentionUnderALeaderThatIgnoresIt`.

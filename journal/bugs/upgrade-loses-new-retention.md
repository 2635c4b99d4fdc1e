# Amid an upgrade, a creation with a retention got 200 and set none

**Found by** an independent test of the rolling upgrade.

**How it showed.** `PUT /v1/datasets/speed?retention=30d` through an upgraded node got 200, and the dataset kept everything.

**Cause.** A leader of 0.4.0 ignores a creation's retention, and the gateway checked only that the dataset then existed. The same happened if a write made the dataset in that moment.

**Fix.** If the dataset appears with no retention, the request gets a 503 that says so, and to set it. A feature level would refuse the request for the whole upgrade, and would bar going back to 0.4.0.

The first fix set the retention then. An independent test showed that this lost readings: the gateway cannot tell its own creation from another client's, whose
acknowledged rows the late retention dropped.

**Cost.** A client that only sends the request again gets 200 for the dataset as it is; `restore` [checks the retention](restore-into-a-feeds-dataset.md). A node of 0.4.0 still ignores the parameter itself.

**Test.** `AdminCommandsTest.aCreationDoesNotSucceedUnderALeaderThatIgnoresItsRetention` and `aCreationThatWasOvertakenGivesTheOtherDatasetNoRetention`.

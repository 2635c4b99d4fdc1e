# An escaped parameter put a sensor's id in the log

**Found by** an independent test of answers and tokens.

**How it showed.** `readings?%73ensor=B-XY-1234` was served as that sensor's export, and logged with its id.

**Cause.** `Usage.describe` masked the id by a pattern on the raw URL, while the endpoints go by the decoded name.

**Fix.** Both use `Parameters.decoder`. It costs nothing but for requests that are logged.

**Test.** `UsageTest`.

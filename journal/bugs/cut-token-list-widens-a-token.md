# A list of tokens that was copied in part widened a token

**Found by** an independent test of the operator's tools.

**How it showed.** The manual's `install` met a full disk, and left the first 4,096 bytes of `tokens`. The running node took them, and a token for one dataset exported another.

**Cause.** A line's limits follow its token and are optional, and a last line needed no line end.

**Fix.** A list that ends amid a line is refused, so a running node keeps its old one. A cut at a line's end can only revoke tokens. An end mark would catch that too, but every list that was written by hand would lack it.

**Cost.** A list with no last line end must get one before the upgrade.

**Test.** `SecurityFolderTest`.

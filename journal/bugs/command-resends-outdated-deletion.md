# The client sent an outdated deletion again

**Found by** two independent tests, of the operator's tools and of the clients.

**How it showed.** A `yes` deleted a dataset that had been made again during the question. A shorter retention ran after a later `forever`.

**Cause.** The client answered every 409 by sending the request with the new admin cut.

**Fix.** The request also carries the admin cut at which it was decided on, `Gridfold-Meant-At`, which a resend keeps. It gets 412 if a command has named its dataset since. The commands take that cut before they count.

**What lost.** By reading: never resending would fail deletions that run side by side, and listing again cannot see a command that changed nothing.

**What went wrong.** At a starting node that cut was 0, so a sound deletion got 412. If no node is ready, the client now waits for a fresh answer.

**Cost.** A header, a status code, and a round of `/readyz` before such a call.

**What is left.** A node of 0.5.0 ignores the header.

**Test.** `AdminCommandsTest.aDeletionIsSentAgainOnlyPastCommandsOnOtherDatasets` and `SafeCommandsIT.theirYesDoesNotCountForADatasetThatWasMadeAgain`. All four forms of the scripts hold.

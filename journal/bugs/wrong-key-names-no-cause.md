# Secrets that did not belong together gave a NullPointerException's text as the cause

**Found by** an independent test of the operator's tools.

**How it showed.** The files were refused, rightly, but the message said that `firstContext()` was null.

**Cause.** The node tries its files in a handshake with itself. A side that refuses closes its channel, and the clean-up then failed on it and hid the refusal.

**Fix.** The clean-up passes over a closed side.

A related lead did not show. Each of a `node.key`'s 148 characters was changed in turn, and 19 such files were taken. Those changes lay in the armour, the padding or the encoding, and the key still passed that handshake.

**Test.** `SecretsFolderTest.certificatesThatPeersWouldRefuseAreRefusedAtHome`.

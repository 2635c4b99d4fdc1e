# A member with a full disk exits over a bad sector in its ledger's log

**Found by** an independent test of the operator's tools.

**How it shows.** The running node exits with 70, and its next start stays up. With no inodes left, every start exits until room is made. Nothing is lost, and either fault alone is survived.

**Cause.** A member that waits for room reads its log again, and so meets the rule that a first read error stops the node. That rule's mark needs an inode.

**Not fixed.** Trying again within the process would give a log up after an error of a few seconds, and an earlier fix of that kind lost readings. Stopping is the safe side.

**Test.** `known-issues/bad-log-on-full-disk-ends-member.py`, which is expected to fail.

# A full disk leaves a sound log in doubt (open)

**Found by** an independent test of the rules for starts. The fix for a damaged last record had caused it, and no release had it.

**How it showed.** With `trust-disks`, one member's disk filled just as `ledger/reach` needed another block. After a power cut that member and one other served nothing until the third came. 0.6.0 served.

**Cause.** Without room `reach` is deleted, since it would vouch for an earlier end. A later append to the log fails at a block's end and leaves half a frame, which nothing then tells from damage.

**Not fixed.** Failing the sync in place of deleting `reach` would keep a member on a full disk from voting, which is a commoner outage. `reach` needs room of its own, as the log has. Undoing the cause would bring back a lost write, which is worse than this wait.

**Test.** `known-issues/full-disk-doubts-a-sound-log.py`.

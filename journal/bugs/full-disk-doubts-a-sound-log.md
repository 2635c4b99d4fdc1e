# A full disk left a sound log in doubt

**Found by** an independent test of the rules for starts. The fix for a damaged last record had caused it, and no release had it.

**How it showed.** With `trust-disks`, one member's disk filled just as `ledger/reach` needed another block. After a power cut that member and one other served nothing until the third came. 0.6.0 served.

**Cause.** Without room `reach` is deleted, since it would vouch for an earlier end. A later append to the log fails at a block's end and leaves half a frame, which nothing then tells from damage.

**Fix.** A member with fellows keeps one record in `reach` and writes over it, which needs no room. A crash tears only one of the two files, and either says enough.
Room beside it, as the log has, would have read as a torn tail. Failing the sync would have kept a member on a full disk from voting.

A log that is written over its own room always ends in a bad tail, so a cut between the two syncs still left it in doubt. A `reach` that is just one sound record behind now shows that nothing later was acknowledged. That also clears a former leader that lost power just after shortening its log, which counted as blank.

**Cost.** A file system that copies on write may refuse that write too. The file then goes, as before.

**Test.** `regressions/full-disk-doubts-a-sound-log.py`, and `TrustedLogTest`.

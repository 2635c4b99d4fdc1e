# A copy begins again if the buffer passes it as it is installed

**Open.** It is what [the fix for verified copies](verified-copy-begins-again.md) left.

**Found by** a reading of that fix, and then shown in the simulation. No real nodes were tried.

**How it shows.** The renaming of a copy's first file takes 10 s, and one late row comes meanwhile. The whole tile is then copied twice, so it stays on two copies for longer. No answer is wrong.

**Cause.** A buffer that is half full waits for only two replicas. Once a copy's files are renamed, they no longer have the peer's names and cannot be topped up.

**No fix was tried.** One would match a replica's files with an offer by their checksums, and would also spare any replica that has fallen behind a whole copy.

**Test.** `SlowCopyTest.aLateRowThatIsTrimmedWhileACopyIsRenamedDoesNotMakeItBeginAgain`, which is expected to fail.

# A link named a process that it had left

**Seen.** `OldFoldersIT` failed once: a founder that was restarted with its seed waited for ever to hear from that node, which ran. A script that repeated the test's steps on a busy machine stuck in 4 runs of 50.
With the kill just after the founder's election, most runs stuck.

**Wrong guesses.** I first blamed the newest change to the addresses, since five runs of 9172b80b passed. It stuck without that change too. A print of each message at both ends then showed that all those to the peer's name were dropped.

**Cause.** `Link.prefer` forgets the link's process on the caller's thread, and chooses again on the loop. A connection that opened in between put its process back. The choice then found no connection to the preferred process,
but left that field alone. Messages for the running process were therefore queued for a channel that did not exist, and the map had no address to dial. So the contest for the name never ended.

**Fix.** The choice always sets the field. The script then passed 32 runs of 32. No test forces this race; `OldFoldersIT` meets it only by chance.

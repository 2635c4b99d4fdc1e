# Old news spent `--absent` a second time

**Found by** an independent test of [the fix for a leftover option](leftover-absent-loses-write.md), which had caused it. No release had it.

**How it showed.** c restarted while a was away, and was then lost. a rightly asked for `ledger/returned-c` to be deleted, but made it again at the next start. Nothing was served, and `/readyz` named no step.

**Cause.** The same start reached a twice: in a greeting, and later as a registration while it caught up. By then a was registered, and such a node gave no advice.

**Fix.** A member's registrations count only from this start's own, since the greetings tell of the earlier ones. Comparing the registration with the known start would not have done, as a crash loop leaves several.
A registered node now names the spent word and the voters that its probation awaits. A member with no leader names the members, in place of a lone founder's advice.

**Cost.** None.

**Test.** `AbsentAfterRestartsTest`, with one restart and with three.

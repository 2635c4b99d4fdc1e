# `kk` reads 24:00 as the start of its day

**Found by** an independent test of the imports, with an hourly file that counts from 01:00 to 24:00.

**Not changed.** That is what `java.time` means by `k`, and what a program that writes with the same pattern means. The manual promises such patterns, so refusing the hour would break those programs. It now says which end of the day is meant.
`HH` refuses 24:00.

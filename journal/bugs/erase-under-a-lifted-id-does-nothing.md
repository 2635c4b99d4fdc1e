# Under a lifted id, `erase` announced an erasure and did none

**Found by** an independent test of erasing.

**How it showed.** The manual's correction was run twice with one id. The second run said "This erases 100 readings", erased none, and exited with 0.

**Cause.** The node took an equal rule for a repeat, and gave 200 with the state `lifted`. No client looked at that.

**Fix.** The node gives 400 for a lifted id, which serves the command, the Java client and `curl` alike. The command looks the id up before it counts. It also checks the times first, since a relative or far `--to` was refused only after the user had confirmed.

**Cost.** A repeat that comes after someone has lifted the erasure gets 400, whose message says so.

**Test.** `ErasureRulesIT.anErasureThatCannotRunIsRefusedBeforeItIsAnnounced`.

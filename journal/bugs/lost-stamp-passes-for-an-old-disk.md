# A lost stamp passes for an old disk

**Open.** It costs no reading and gives no wrong answer, but nothing is served until an operator acts.

**Found by** seed 500410 at 6efaa433: "HEALS: no fresh status". The directed test fails at 08a80a8b too, and the rule dates from b07c4942, which is in 0.5.1.

**How it showed.** n2 said that the ledger of n0 had a start which its folder never made. That looked like the stated limit on an old disk, which the simulation's operator mends. But no disk was rolled back, so `OldDisk` rightly stayed away.

| second | what happened |
| --- | --- |
| 1.76 | n2 starts as process `3b03eb9cfe94f82a`, stamps its folder and asks to join. It crashes before it learns the outcome |
| by 2.55 | The leader n0 has that registration in its log, uncommitted. n1 lacks it |
| 3.14 | All three reboot. n2 loses five small files, among them `ledger/stamp-3b03eb9cfe94f82a` |
| from then on | n2 keeps n0 out, and waits for a second witness that does not exist. After a reboot, the roll call needs all three, so it never ends |

**Cause.** `TrialWatch.isForeign` knows the folder's own starts by the stamps of the `ledger` part alone. A note repeats a stamp "so that either may be lost", but only once that start has registered. Until then one empty file is the only proof.
So one lost file does what the guarantees allow only to a disk that has missed a restart.

By reading, and not tried: a start that could not write its stamp, on a full disk or beyond `Stamps.MOST_STAMPS`, has no proof either.

**Proposed fix,** not built.

| option | judgement, by reading |
| --- | --- |
| **Before it asks to join, a start also lists its process in a checked file of the `ledger` part, and `TrialWatch` takes either** | Two files, as for a registered start, and both go back with the log. It costs one synced write a start |
| Take the stamps of all three parts | One line, and `tiles` and `intake` had this stamp. But a trial's `tiles` in a live folder would then vouch for the trial's ledger |
| Offer only committed registrations | A restarted member does not know which are, and a trial's last entries must be kept out too |
| Let `OldDisk` empty this folder as well | It would hide false alarms, which is what that operator must not do |

**Until then,** start the waiting member on an empty folder, as its warning says.

**Tests.** In `LostStampTest`, `allServeThoughOneStampOfThatStartIsLost` is expected to fail. The same steps pass with the file in place, and once the folder is emptied.

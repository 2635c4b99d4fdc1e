# A lost stamp passes for an old disk

**Fixed.** It cost no reading and gave no wrong answer, but nothing was served until an operator acted.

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

A second way there needed no lost file. A part took at most 16 stamps, so the 17th start in a row that had not registered left none. A test showed the same outage.

**Fix.** A start writes its stamp twice in the `ledger` part, as `stamp-ID` and `stamp-ID.copy`, under the one sync that it already made. The copy goes once the note is written. That part no longer has a limit on stamps.
`TrialWatch` is unchanged, and so are the model's rules: both files lie beside the log and go back with it, so a folder proves exactly the starts that it proved when nothing was lost.

| option | judgement |
| --- | --- |
| **A second empty file** | No new sync, no new format, and a folder at rest looks as before |
| A checked file that lists the starts | The same proof, for a synced write a start and a stored format |
| Take the stamps of all three parts | One line, and `tiles` and `intake` had this stamp. But a trial's `tiles` in a live folder would then vouch for the trial's ledger |
| Offer only committed registrations | A restarted member does not know which are, and a trial's last entries must be kept out too |
| Let `OldDisk` empty this folder as well | It would hide false alarms, which is what that operator must not do |
| At the limit, delete the oldest stamp | Any of the unregistered starts may be the one in the leader's log |

**Cost.** A node that keeps ending between its stamp and its registration adds two empty files a start, until one registers. That is under 90,000 a day at the unit's `RestartSec=2`.

**What is left.** A folder with neither file looks like one that missed that start, and must be treated so. On a full disk the test's start still wrote its stamp, in the room that is kept for the ledger. With that room used up too, it was not tried.

**Tests.** `LostStampTest` loses either file, loses both, and starts 17 times. The planted bug `stamp-without-a-copy` brings the fault back.

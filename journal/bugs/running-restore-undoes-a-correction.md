# A restore that was still running undid a correction

**Found by** an independent test of [the rule for corrections](../a-reading-counts-from-its-first-run.md). 0.6.0 has it too.

**How it showed.** While a long restore ran, an hour that it had yet to reach was erased, lifted and loaded with the right values. The restore exited with 0, and the hour had 200 readings for 100.

**Cause.** A run read its datasets' erasures once, at its start. The cluster refuses an erasure's matches only until it is lifted.

**Fix.** `ErasedMeanwhile` looks twice a second, just before a batch goes, and from then on leaves out what any new or newly lifted erasure matches. The summary counts those rows as erased. Failing the run would also have been right, but erasing a driver would then end every long restore.

**Cost.** Two small requests a second for a dataset, and a catalog for each change. The looks go one after another, so many small datasets on a slow link pay a round trip for each batch: 20 datasets of 72 small hours, 40 ms away, took 113 s where 0.6.0 took 32, in one run each. No request lists all datasets' erasures.

My first fix gave up a look after a minute, where writes wait for ten, so an outage of 80 s ended a restore (`regressions/outage-ends-a-restore.py`). Every step of a restore now waits for ten.

**What is left** is in `known-issues/stalled-restore-undoes-a-correction.py`: a batch that is already on its way, and is held up from before the erasure until after its lifting, still goes in. By reading, so do half a second's batches after the lifting of an erasure that stood when the run began. Only the cluster could close that, by refusing a restore's write that names an older lifting.

**Test.** `regressions/running-restore-undoes-a-correction.py`, which failed without the fix.

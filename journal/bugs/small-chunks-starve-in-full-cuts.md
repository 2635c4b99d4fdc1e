# A stream with small chunks starved while cuts were full

**Found by** `moreThanSlowDisksTakeGets429`, once the simulator's slow disk had been corrected.

**The simulator was wrong too.** It gave the disk to all 17 syncs of a checkpoint at once, so a log's sync waited 2.6 s behind syncs that had not been asked for yet. No code can answer within 3.5 s
behind that. `SyncQueue` now serves syncs in the order of asking, at the same 150 ms each and one at a time. The test's seed, load, times and assertion are unchanged.

**How it showed.** On that disk the test still failed: about 300 writes got 503 on three seeds of four, before the checkpoint. One stream's commits took 1.7, 2.0, 2.3 and at last 3.9 s, while the other two took 0.9 to 1.2.

**Cause.** A cut's size is bounded, and it took one chunk from each stream in turn. A writer that has credit makes a small chunk every few ms, and one that waits for credit makes large ones. The large ones filled
each cut, so the other stream got one or two of its small chunks in. A chunk cannot be withdrawn, so its writes ended in doubt.

**Fix.** The next chunk comes from the stream that has the fewest bytes in the cut so far. Four seeds then had no 503 in 26 s. Cuts that are not full hold the same chunks as before.

**What failed.** Letting each withdrawal renew a gateway's belief that writers are full left as many 503s.

**What is left.** The gateways' limit still comes and goes every 6 s, and the slowest acknowledgements take 2.7 to 3.4 s. A disk that stops for three seconds on two machines still leaves writes in doubt, as it must.

**Cost.** None measured.

**The new disk was too mild.** An independent check found that a task's later syncs never wait on it, and that real nodes with such disks still gave 624 to 910 503s a run, many for want of a leader.
That cause is not traced. So every test has the earlier disk again, `moreThanSlowDisksTakeGets429` is again expected to fail, and `known-issues/slow-disks-still-leave-writes-in-doubt.py` shows it on real nodes.

**Test.** `WriteCreditTest.itDoesIfNoCheckpointKeepsTheDiskToItself`, which alone has the milder disk, and fails without this fix.

# A trim counted on a replica that the same entry dropped

**Found by** the simulation, in seed 269, while [another change](../an-extra-round-moved-every-seed.md) had shifted its timing. The code of 0.6.0 is the same.

**How it showed.** `P1_TILES_KEPT_TWICE`: one cut of a tile was left on one disk, and no longer in the buffer. The tile had four replicas, which had saved up to cuts 118, 111, 60 and 33, and most disks were full.

**Cause.** Each policy has an entry to itself, but `Trimmer` also runs `FullDisks`. With full disks it waits for only two copies, so it trimmed to 111. In that same entry `FullDisks` dropped the replica at 111, since the other three held the tile as of the old trim point.

**Fix.** An entry that drops a replica trims nothing. The next one goes by the replicas that are left.

**Cost.** A trim comes one turn later.

**Test.** Seed 269 failed before the fix and passed after it, on that timing. The timing has since changed back, so **no test shows it now.** A stricter audit, by which the replicas that are left must hold the new trim point, caught nothing in 1,050 seeds without the fix, and was not kept.

# A restore counted a reading as often as the repository held it

**Found by** the list of known limits.

**How it showed.** After `backup --full`, a dry run said "Checked 1,600 readings" of 800.

**Cause.** It counted rows. A repository repeats some, and all of them after a change of cluster.

**Fix.** "Restored" and "Checked" leave out the repeats, which `RepeatCounter` finds by the hashes of one hour's readings.
An hour may have a billion, so past two million it stops, and the count says "up to". Asking the cluster would count a live feed too.

**Cost.** Up to 32 MiB in the command, and a hash for each row, which was not timed. The figures for what a backup has fetched, and for expired readings, still count rows.

**Test.** `RepositoryIT.aReadingThatIsHeldTwiceIsCountedOnce` fails without the fix.

# A restore gives the union of two histories

**Found by** the list of known limits.

**How it showed.** After a return to older folders, or where two clusters share a repository, a plain restore has both histories' readings, and so is of no one cut.

**Why it stays.** For older folders and for a new cluster, 0.5.0 promises just that union, and the repository has the only copy of the lost readings.
Two clusters that share a repository write the same manifests as one that fails over to a second site and back: A's, B's, then A's. The first operator wants A's cut alone, and the second would lose B's readings by it. No rule on those manifests serves both, so the one that loses nothing stays.

**What changed.** The restore says when it joins series, and names the `--series` that gives the newest alone. One cluster's deletion [no longer drops](a-copys-deletion-drops-the-original.md) the other's readings.

**Test.** `RepositoryIT.theNewestOfTwoHistoriesCanBeHadAlone`.

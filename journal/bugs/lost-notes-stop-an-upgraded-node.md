# The guarantees said that no node exits over its own files

**Found by** reading the guarantees against the code.

**How it showed.** An upgraded node that had lost the `chain` files of all three parts stopped for good, and blamed the ledger. A node also stops on any error of its disk other than a bad sector, and on a folder that is ahead of its ledger.

**Cause.** Only a note showed that a folder had [passed its first check](../stamped-folders.md#a-late-node-of-an-earlier-release). The other two stops are meant: going on could acknowledge what is not on disk, or hide lost writes.

**Fix.** A manifest that names an entry of this ledger shows the same. The guarantee now names the stops that are meant, as its own table of limits partly did. For those this is a narrower promise, and no fix.

**What is left.** A node that has saved no tile since the upgrade, but has new chunks, still stops if it loses every note. No fix has been built for that, and `evenIfItHasSavedNoTileSinceTheUpgrade` is expected to fail.

**Cost.** None.

**Test.** `OldFoldersIT.anUpgradedNodeOutlivesTheLossOfAllItsNotes` failed before.

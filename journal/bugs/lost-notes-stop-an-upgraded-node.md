# The guarantees said that no node exits over its own files

**Found by** reading the guarantees against the code.

**How it showed.** An upgraded node that had lost the `chain` files of all three parts stopped for good, and blamed the ledger. A node also stops on any error of its disk other than a bad sector, and on a folder that is ahead of its ledger.

**Cause.** Only a note showed that a folder had [passed its first check](../stamped-folders.md#a-late-node-of-an-earlier-release). The other two stops are meant: going on could acknowledge what is not on disk, or hide lost writes.

**Fix.** A manifest that names an entry of this ledger shows the same. So does a file of the buffer, whose end mark [names one](files-of-another-fork.md) from the first start of 0.5.1 on.
The guarantee was narrowed for a time, which is no fix. It has the words of 0.5.0 again.

**What is left.** Each of these has a case in `OwnFilesTest` that is expected to fail. No fix has been built, and the reasons are by reading.

| a node exits over | what staying up needs |
| --- | --- |
| a disk's error in opening or writing | Every writer would have to undo its half-made step, as it does for a full disk. On a disk that stays broken, the node would run but store nothing |
| a folder of another fork, once | A second start within the process, since Raft and the view have read that fork. Unlike [an unreadable log](start-exits-over-unreadable-log.md), it shows only once the peers answer. No role can be stopped by then: its timers and disk jobs would go on beside the new one's, and the peers know the process by the fork that it greeted them with |
| files that are ahead of the ledger, until it is emptied | Setting them aside. But they look just like the last sign that the ledger has lost acknowledged writes |

**Cost.** None.

**Test.** `OldFoldersIT.anUpgradedNodeOutlivesTheLossOfAllItsNotes` and `evenIfItHasSavedNoTileSinceTheUpgrade` each failed before its fix.

# A bad sector in `ledger/reach` stopped a grown cluster's founder at every start

**Found by** an independent test of read errors. 0.5.0 has it too.

**How it showed.** A cluster had grown from one node to three. With EIO on the founder's `ledger/reach`, that node exited at each start.

**Cause.** `StoredLog.read` read that file whoever the members were, and let the error through. Only a sole voter needs it.

**Fix.** The error now only marks a sole voter's log as damaged. That one's member still reads the file itself, and stops.

**Cost.** None.

**Tests.** `OwnFilesTest.aStartOutlivesABadSectorInTheReachOfItsTimeAlone`, and the script of this name.

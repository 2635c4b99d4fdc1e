# A copied folder dialled the live cluster while it fetched the ledger

**Found by** reading `Admission`, and then staged in the simulation.

**How it showed.** A copy of a member's folder joined a running trial cluster through a seed. It greeted a member of the live cluster, which has the same id.

**Cause.** The addresses in a displaced node's map are withheld until a peer vouches for it by sending the ledger. They were released when that message arrived, but an image is decoded on another thread, and entries may not
follow on. Meanwhile the map was still the folder's.

**Fix.** They are released once the view has all that the peer sent. It costs nothing.

**Test.** `CopiedFolderTest.aCopyThatFetchesTheLedgerDialsNothingByItsOldMap`.

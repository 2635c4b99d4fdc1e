# A plain file in `tiles/set-aside` stopped a node

**Found by** an independent test of [the sweep of those folders](set-aside-files-leave-no-room.md), which brought it in. No release has it.

**How it showed.** An operator's note lay there, a copy lacked room, and the node stopped.

**Cause.** The sweep took every entry for a batch. It would also have deleted an operator's file within an emptied batch.

**Fix.** It looks only in numbered folders, and deletes a batch only if nothing else is in it.

**Cost.** None.

**Test.** `TileFoldersTest` failed before.

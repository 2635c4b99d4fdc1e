# A drain waited for ever if its zone mate lost its room after the copy was planned

**Found by** an independent test of the [fix for a full zone mate](drain-waits-for-a-full-zone-mate.md).

**How it showed.** The mate's disk filled to 400 KiB above its reserve just after the drain began. Another node got a copy, yet the drain had not ended after 90 s, with `give-up=5s`.

**Cause.** `MovePlan.couldSpreadFurther` counted an incoming node as holding the tile, though it had no room to finish the copy.

**Fix.** A node counts for its zone only if it is a replica or has room.

**Cost.** Such a drain still waits until the copy is late, after five times `give-up`. The tile then lacks that zone until it has room.

**Tests.** `TwoFullDisksTest.soItDoesIfTheRoomGoesOnceTheCopyIsPlanned` failed before. The script is `drain-waits-for-a-mate-that-fills`.

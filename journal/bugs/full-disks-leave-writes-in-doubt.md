# Two full disks left the writes on their way in doubt

**Found by** comparing the guarantees with 0.4.0's. The 429 that names a disk had become "or 503". The simulation then showed when.

**How it showed.** Nine nodes on three machines, two of which lose their last byte. Up to all writes of the next 1.3 s got 503 after their 3.5 s, and only later ones got the 429.
Three nodes did not show it, since every one is a member and gives up its ballast.

**Cause.** A chunk waits in its stream until a majority has synced it. A stream whose writer had room stayed open, since no better one could be made, so nobody could say that its chunks were out.

**Fix.** The entry in which the leader begins to refuse writes for full disks closes every stream. Their writers then refuse what they had not committed, as after any closing.
While writes are refused a gateway gives no batch a new prefix, and one that no writer has gets the 429. The guarantee has its old words again.

**Cost.** A write that is on its way in that moment gets 429, even if it would have been stored. A batch whose writer dies while writes are refused waits for the end of that.

**What is left.** Two members that have lost their ballast's room too elect no leader. That gives 503, as the guarantees have always said.

**Test.** `TwoFullDisksTest.everyRefusalIsA429ThatNamesADisk`. Its three cases of nine nodes failed before.

# Two full disks stopped all writes, though three others had room

**Found by** reading. The simulation showed it in three ways.

| how it showed | cause | fix |
| --- | --- | --- |
| Two members' disks lost their last byte at once | The ledger could commit nothing, so nothing could be moved. The reserve binds only the node itself | A member keeps a `Ballast` file, and deletes it when the disk has less room than its size, also at a start |
| Another program went on to take every byte that came free | Votes stayed on full disks | `VoterChoice` prefers disks with room, after machines and before zones |
| Two replicas of a planned tile were full | The plan could not be filled, and refused writes until its deadline of two minutes | `FullDisks` abandons it, if a better one can be drawn |

**Cost.** 16 MiB on each member, or a quarter of a smaller reserve, written once. A full member is swapped where a spare node has room.

**What is left.** A program that takes the ballast's room too, on two members, before a vote has moved, still stops the ledger until room is made. Nothing can be committed without a majority's disks.

**Tests.** `TwoFullDisksTest`. Its first case was the known issue's test, which asked for one acknowledgement of twenty, and now asks for all.

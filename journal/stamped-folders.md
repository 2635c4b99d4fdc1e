# Stamped folders

**The problem.** The [chain](chained-cuts.md) keeps views apart, but a checkpoint and a chunk carry only numbers. `ledger`, `tiles` and `intake` can each be mounted, copied or put back alone.
0.4.1 asked whether a part's history was an ancestor of the ledger's, and so took tiles that were written just after a copy: `aFounderStopsOnTilesThatItWroteJustAfterItsFolderWasCopied`.
A review of 0.4.1 proposed to ask for the stamp of the name's last start instead. Its model does not cover that, so the argument is here.

## A start

1. It puts an empty file with its random id beside the old stamps in each part, and syncs.
2. It asks to be registered with a stamp. That is its own if step 1 succeeded and every part had the previous registration's. Otherwise it is the previous one again.
3. Once registered, it judges each part by that registration's stamp. It sets aside what is in doubt, or stops if it is the only voter.
4. It leaves that stamp alone in each part, with a note of the stamp, the chain and the next stream's id.
5. Only now does it answer, delete or store anything. If step 4 found no room it answers, but counts as a full disk until that step is done.

A part without the stamp keeps what its note proves, if the ledger holds the note's chain: tiles whose checkpoint is no later than the note, and a buffer whose streams all existed by then.

## Why it holds

**A sound folder always has the registered stamp.** A new stamp is durable in all parts before the join leaves, and an old one is deleted only after the new registration has been seen.
A start that dies in between leaves both, so it does not matter whether its join commits, even late: the leader refuses a join if the name has registered since the cut that the joiner had seen, and the joiner then chooses again.
A full disk only makes the start keep the old stamp. So no number of crashes, power losses and full disks, on any number of nodes, sets anything aside.

**A foreign part never gets it.** Step 1 stamps a foreign part too, but that stamp is then never registered. The part gets the registered one only in step 4, after its doubtful files have durably moved.
A crash before that leaves the same stamp in the ledger and the same verdict for the next start. A join that was chosen by another fork's map is dropped.

**A trial's part does not keep it.** The trial's start deletes the live stamp before it stores a reading.

**Setting aside costs no last copy.** By the first point it happens only on a disk that is at fault, and the guarantees allow for that disk's whole loss. Beyond them, as when three folders lose all their stamps,
the tile is missing and queries get 503. The files are only renamed, no node deletes them, and `recover` names and reads them. They take no new room, and the status warns with their size for as long as they are there.
If the fresh copies do not fit beside them, the node waits for the operator.

## Options

| option | why not |
| --- | --- |
| Always register the start's own id, as proposed | A crash between registering and setting aside makes the foreign part look sound. And a node with no room for a stamp could not register at all |
| Stamp only the parts that fit | The view is stale at first, so stamps would have to be taken back as it advances, each time before the next join |
| Set a whole part aside whenever the stamp is missing, as proposed | A disk that is merely old would copy all its history again, beside the old files, so one that is over half full would never heal. With the note it loses only the tiles of its last moments |
| Delete what is set aside once the node has healed | A trial's folder looks just like that of a node which saw what the voters have lost. Then these are the only copies |
| One folder `set-aside` at the top | `tiles` may be another file system, where a rename fails |
| One stamp file with contents | One flipped bit would stop a lone node. An empty file has no bits, and the note is a second copy |
| Let a part with no stamp borrow its neighbours' | Tiles that 0.4.1 wrote in another fork would pass |
| Put the chain in each manifest and chunk | Exact, but a new format for every file, and for a case that takes two old disks |
| Set a foreign `ledger` aside in the running process | Raft has loaded it by then. The node stops once, and leaves an order for its next start |

**A wrong guess.** I took two syncs a second for the note to be free beside the buffer's hundreds. On disks that take 150 ms a sync they are not:
`slowDisksOnEveryNodeStillStoreTheUsualFeed` left 2,835 writes in doubt where it allows none. The note is only a lower bound, so the frequent one is now a second file with no sync, and the synced one follows every 64th turn.

**Cost.** Nine syncs at a usual start, six of them between the registration and the first answer. While cuts are made, one small unsynced file every 300 cut gaps (0.9 s on three nodes, 12 s on many).

**What is left.** A part with the right stamp is trusted beyond its note. That is wrong only if the ledger forked under the very process that wrote it, within the note's lag (a minute after a power loss), and no start
of that name has registered a stamp of its own since. That takes most voters' disks going back at once. Files that are copied one by one into a stamped part are not noticed either.

**Tests.** `StampsTest` ends a start at each of its disk calls in turn, by a crash and by a power loss: on a lone node, on all of three at once, and while parts or a whole folder are being set aside.
`OldFoldersIT` opens a cluster that the real 0.4.1 wrote, and `upgraded-founder-splices-histories` mixes its parts with upgraded ones.

## A sound copy that is set aside

Seed 39 of `NamesakeTest` met it once the timing of cuts had changed. A tile was saved on n2 and n3 while n1 was cut off, and the buffer was trimmed. A twin with another folder then took the name n2.
When the first n2 got its name back, its check set the tile aside, so only n3 had a copy that counts. Nothing was deleted, but the audit rightly asks for two.

The folder lacked the registered stamp, and its note of the chain was older than the tile's checkpoint. Seeds 194 and 295 broke the same invariant, of under 500 that were tried.

**The fix.** Each manifest now has an `Origin`: the cut and the writer of the newest entry that the node knew when it wrote the manifest. A tile stays if the ledger holds the part's note, and also that entry.
It costs about 35 bytes and no sync. Seeds 1 to 900 of the scenario all pass.

| option | why not |
| --- | --- |
| Name the writer of the checkpoint's own cut, as first proposed | A trial may shrink a tile, by a retention or a new layer, and trim its files at the same cut. That cut is from before the fork, so a tile that lacks rows would pass |
| Sync the note before each checkpoint | Two more syncs for each, which slow disks cannot spare |
| Drop the tiles' note, and judge by origins alone | The chain forgets a writer after 500 reigns, and files of earlier releases have no origin. An old disk would then lose all its history |

## Recovering a fork of an earlier release

Folders of 0.4.0 have no chain, so a folder that missed a deletion looks exactly like one of a fork that never made it. `recover` applied the deletion to both and exited with 0, which a checker showed on two real forks.
Saving the dataset would bring back every deleted one whenever an old folder is given, and that was itself a bug once (`recover-revives-deleted-dataset`). Since no file can settle it, `recover` now names the folder and the dataset, and exits with 1.
`OldFoldersIT` follows the advice in that message on folders that 0.4.1 wrote. It cannot see a retention that one fork shortened and then put back to the same finite length, since horizons differ between any two cuts.

## A late node of an earlier release

**The problem.** A part with no note fits a registration with no stamp, so only its numbers were compared. Under 0.4.1 a founder's folder was put back. It was upgraded with one follower, and the other,
which had seen more, returned once the ledger had passed its cuts. All three served: two a sum of 101, and one of 111, at the same cut. 0.4.1 had stopped there.

**The fix.** At its first chained entry the ledger's state keeps a `ChainBase`: the cut before, and the next stream's id. A part that fits, but whose stamps no part has a note of, holds only an earlier release's files,
since no start writes a checkpoint or a chunk before all three notes are durable. If it has a later checkpoint or stream, the node stops for good, with its files untouched.
The rule asks for notes and not for stamps, so a start that dies before or after its registration leaves the same verdict for the next.

| option | why not |
| --- | --- |
| Take the cut from the chain's first reign | It is forgotten after 500 reigns, and says nothing of streams: a node with no checkpoint since the fork would pass |
| Judge only while the previous registration has no stamp | The start registers its own, so a crash just after that would make the folder look sound |
| Compare the cut in `identity` too | A start may write that file before it has found room for a note, so a sound folder could stop |
| Set the part aside | The node would heal, and so hide that the ledger has lost acknowledged writes |

**What is left.** In an upgraded cluster, a sound node that loses every note of all three parts but keeps its stamps stops too. Two forks that both ran under the earlier release pass, if the upgraded one had gone further by then.
`OldFoldersIT` starts a late node on real 0.4.1 folders: one that is ahead, one whose buffer alone is, and a sound one.

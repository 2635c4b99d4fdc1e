# Chained cuts

**The problem.** A cut was only a number. A cluster that runs on copies of its folders numbers its cuts anew, so two forks passed for one.
0.4.1 [sorted that out](bugs/second-histories-of-a-lone-founder.md) only for a lone founder, outside the ledger, in 651 lines. It ranked forks by clocks, switched relays off,
and [left](bugs/two-histories-still-spliced.md) three tests that were expected to fail. Three voters had no defence at all: a voter on a trial's folder joined the live Raft group.
A review of 0.4.1 proposed that each entry carry the hash of the one before, and put chain and stamps together at 100 lines. Its model did not cover them.

**The design.** An entry carries the end of its leader's chain (cut, hash, writer) and the leader's process. `Chain` is the hash, and a list of which process wrote which cuts.

| where forks can meet | check |
| --- | --- |
| entries from a parent or a relay | the entry's link must be in the view's chain, or it is not applied |
| a snapshot from a peer | its chain must hold the view's end |
| the node's own Raft log | the same two checks, but a failure stops the node |
| a fresh-cut round, direct or relayed | a reply names its cut's writer, and counts only once the view has that cut with that writer |
| Raft | a greeting carries the chain of the view or the folder. Processes whose chains part exchange nothing |
| a registration | a join names the end of the joiner's view, and the leader drops one that it does not hold |
| a new leader's question to the other nodes | an answer from another fork is no answer. A ledger of one stops for it, since its one disk may be the old one |

A node stops if most voters, and at least two, have another fork. Nothing ranks forks any more: the one with a majority goes on.

## What a plain hash chain could not do

| first idea | why not |
| --- | --- |
| Refuse an entry unless its hash is that of the entry just before | A proposal can be overtaken by an earlier one that had timed out, which is why a change already names its cut. So the link may be to an earlier cut |
| Hash every entry, old ones too | Voters took their old snapshots at different cuts, and would start from different hashes. The chain begins at the first entry of format 3 |
| Compare only hashes | A view at cut 300 that is offered a snapshot at 9,000 has nothing to compare. Nor has a stopped node's folder |
| Keep the recent hashes | At 300 cuts a second, 512 KiB hold under four minutes, and would have to be in every snapshot |
| Stop at the first entry that does not fit | Then any node of a trial could stop a live one |
| Always stop the ledger when a node has another fork | The same. It is what `aTrialThatBeganBeforeTheLiveFounderRestartedDoesNotStopIt` showed |

The list of writers replaces the recent hashes. A process's state machine never goes back, so it writes in one fork only, and two ledgers agree up to a cut if one process wrote it in both.
The list grows only when the lead changes, and keeps 500. A cut before those is neither held nor contradicted: a folder that old is judged by its stamp alone.

**Cost.** For each entry, each copy of the state takes a CRC32C and a CRC32 of its bytes, and makes one small record. SHA-256 was passed over without a trial:
nobody lies here, and the JVM runs the CRCs in native code before it has compiled anything. A reply in a round is 8 bytes longer. An entry is about 60 bytes longer, by a count of its fields, or 18 kB a second at 300 cuts. None of this was timed.

## What is left

- A fork that only extends the other is no fork. If the live ledger has written nothing since the copy, a trial's voter looks like the only one with a current disk, and Raft follows it.
  Two old disks beside a sound one give the same bytes, and there that is right. Every start writes an entry, so the manual says to start the live cluster first.
- Reads, slices and copies between nodes carry no chain. They are taken only from the process that the map has registered, which shuts out every trial.
  One process is registered in two forks only if most voters' disks went back under it, which is beyond the guarantees. It answers no client, and stops a second or so after it hears two voters, but until then a peer can read its tiles.
- When most voters go back unnoticed and a node that knows better returns later, that node stops and the ledger goes on. 0.4.1 stopped a lone founder then, and did nothing for three voters.
- Forks that an earlier release began have the same empty chain. `recover` still tells them apart if they give one id to two datasets.

**Tests.** `ChainTest`, `TwoForksTest`, the planted bugs of `forks.txt`, and six scripts on real nodes. One wrong turn: a running node took "I am registered" for
"the voters registered me", so a node of the second fork blamed the live ledger and stopped for good. `aNodeOfTheSecondForkIsSetAsideOnceTheLiveOneIsPutBack` caught it.
Another: a lone founder on a folder from before its cluster grew was "most voters", and had the nodes with the only newer copies set them aside. `RevivalTest` caught that, hence "at least two".

Two of the 13 planted bugs escape `TwoForksTest`: `take-any-entry` and `count-a-cut-of-another-fork`. Probably other checks hide them: restarted voters have new processes, whose replies are dropped anyway.
A scene with relays that outlive the fork did not catch them either. `ChainTest` asserts the first check directly; the second has no test that needs it.

# Erasures in doubt

An erasure must be known wherever its readings can come from, until none can. Independent tests of 0.6.0 broke that in two ways: the cluster forgot one too early, and `recover` met files that it could not judge.

## When an erasure is forgotten

The ledger holds 10,000 erasures, so old ones must go. It went by the leader's clock, and five seconds of a wrong one were enough.

| option | for | against |
| --- | --- | --- |
| Count the leader's running time | no clock at all | It starts again with each leader. Storing it needs entries in an idle cluster, and a new ledger format |
| Forget only when room is short | no clock, and a rare backup misses nothing | A lifted id could never be used again, and the hashes of a driver's ids would stay for years. The manual promises 30 days |
| **The members' clocks, as for retention** | no new state | A sole member has one clock |

The third was chosen. The stamp is the middle clock's: the latest one might be years ahead, and would keep the erasure for ever. The comparison takes the earliest clock unless the later ones agree.

A sole member uses the first two options in place of a second clock. Its clock counts once it has gone for a day without a jump against the running time, or at once when half of a limit is taken. A refused erasure is worse than one that is forgotten early.

Clocks that had all lost the time stamped a pass with 1970, and it was forgotten the moment they were set. It is now dated again then. Doing the same for a stamp in the future was dropped: clocks that all go back for a moment would date it early.

## A late lifting

The 30 days counted from `done`. So an old erasure was forgotten by the entry after its lifting, and a node that took both at once never saw it lifted. That refused liftings that had run, and lost corrections.

| option | for | against |
| --- | --- | --- |
| A time of lifting in each erasure | exact | a new field in the ledger, which a node of 0.6.0 would not keep |
| The leader waits some minutes | nothing stored | No backup sees the lifting, and a longer pause still misses it |
| **The lifting dates its pass again** | the same entry, in a form that 0.6.0 applies and follows | The pass's other erasures stay as long |

A write must not rest on any such wait, since clocks can jump. So a gateway now knows its rules by the cut of their last change. Comparing the whole object was the first thought, but each step of a pass replaces that, and would send batches back for nothing.

## Files that cannot be filtered

`recover` filters files by their cut: those from before a drop have erased readings, and later ones only corrections. Two kinds escape that. Files with no manifest have no cut. And for files from before a forgotten erasure, there is no rule.

| option | outcome |
| --- | --- |
| Keep their matches, as 0.6.0 did | up to 41,944 erased readings came back, beside two current folders |
| Always drop their matches | a tile whose manifest is damaged would lose its corrections, which may be the only copy |
| Date them by their folder's ledger | exact for a member. Other nodes have no ledger, and it does nothing for a forgotten rule |
| **Read them only if the other files do not hold the whole dataset, and then name them** | exact beside current folders, and honest otherwise |

The last needs no guess, and the check existed: `Shortfall` compares what was found with the ledger. It is given only the copies that were read without a loss. A ledger that may be behind, or that lacks a majority, proves nothing, so the files are then read.

To know which files are older than a forgotten erasure, the map keeps the highest drop that each dataset has forgotten. The entry that forgets already carries it, and a snapshot has the same field. So no format changes, and a node of 0.6.0 passes over it. Such a node's snapshots lack it, and what it has forgotten stays unknown.

## A repository that has missed one

With right clocks too, backups that lie over 30 days apart can miss an erasure from its start to its end. The older objects then have its readings, and no rule can find them.

So the list of erasures that a repository's backup gets names the last drop that each dataset has forgotten. If that is later than the repository's last backup, the next backup fails, names the dataset, and asks for a new prefix or folder. It errs only if the erasure was pending at that last backup.

The drop travels as a lifted erasure that matches nothing. A frame of its own would be plainer, but the commands of 0.6.0 would take that for damage, and could not back up an upgraded cluster.

## What is left

- **`recover` with no ledger that knows an erasure** saves its readings. The rule is only in the ledger, and a folder from before it cannot show what came later. Such a run always exits with 1, and says that its ledger may be behind.
- **A write that a node sends twice around an erasure's start** reports `erased` for rows that the first sending stored. A client's resend of any stored match gets the same reply, and the pass drops those rows too. So it was left.

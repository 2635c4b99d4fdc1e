# Second histories of a lone founder (open)

**Found by** an independent test of lone founders on old folders, and of trials on copied folders. Both give one cluster id two histories.

**Open.** All five are in the README's known issues. No fix has been tried. The causes come from reading the code.

| script in `known-issues` | how it showed | cause |
| --- | --- | --- |
| `put-back-founder-splices-histories` | After the manual's recovery, a node that kept running counted 133 of 430 readings | Only a start is held against the ledger (`FolderKeeper.start`). `LedgerView.learn` appends one history's entries to the other's by number alone, and `LineageKeeper` then overwrites `lineage`, so no later start can tell |
| `paused-node-stops-no-old-founder` | The founder went on, and counted 700 of 900 | `Lineage.contradicts` runs only at a start, which a resumed node does not make |
| `recover-mixes-two-histories` | Datasets of 10 and 7 readings came back as one of 17 | Both have the same id. `Salvage` applies the names of the identity with the highest cut to every folder |
| `seeds-file-leads-trial-to-live` | A trial's node dialled the live founder, though given only trial addresses | `SpareSeeds.given` keeps a contact for good once it has been in the map, and `Saved.addTo` then adds the live members to the seeds. 0.4.0 passes |
| `trial-folder-stops-live-founder` | A sound founder exited with 70 | The copy's `lineage` names the trial founder's start, and `Revival.onLineage` condemns on one node's word. 0.4.0 passes |

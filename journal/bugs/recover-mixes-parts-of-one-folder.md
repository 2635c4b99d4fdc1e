# `recover` gave one dataset another's readings

**Found by** an independent test of the operator's tools.

**How it showed.** A folder had the `tiles` of a trial. `recover` named them by the live ledger, and exited with 0.

**Cause.** Forks were told apart by whole folders, each with its longest note.

**Fix.** `SalvagedFolder` gives each part its own chain, and divides a folder whose parts differ. A ledger's committed entries count as a chain too, so a fork shows even if the live node never restarted, or lost its newer note. A condemned ledger's do not, since its last start added entries in place of lost ones.

For folders from before 0.5.0, which have no chain, a retention that one shortened and put back is now named too, by the drop that its dataset records. Once the horizon has passed that drop, both would have lost those readings anyway. A release whose horizons could not fall left no such record, and stays unnoticed.

**Cost.** A part without its ledger gives `unnamed-N` even for a dataset from before the fork.

**Tests.** `MixedFolderTest` fails on 0.5.0 in all six cases. `UnchainedSalvageTest` has the retention.

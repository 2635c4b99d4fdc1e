# `recover` went by a ledger that its node had condemned

**Found by** an independent test of the operator's tools.

**How it showed.** A lone node's ledger went back to before a retention was lengthened. The node stopped and advised `recover`, which left out 4,000 of 4,200 sound readings, and exited with 0.

**Cause.** The start that finds a ledger too short has already added its own entries to it. It then had a higher cut than `identity`, so `Salvage` took its old horizon, and counted nothing as lost.

**Fix.** If any folder has the file `stopped`, no ledger counts, since the other members share its entries. The catalog then comes from the `identity` files.
And only a current, sound ledger's horizons drop rows. Any other catalog may be as outdated, as beside an old `identity`.

**Cost.** Without such a ledger, readings that a retention had dropped but that are still on the disk are in the backup. The backup's retention drops them again, unless it was lengthened since.

**Tests.** `SalvageTest.aCondemnedLedgerDropsNothing`.

# `recover` exited with 0 though readings were missing

**Found by** an independent test of the operator's tools.

**How it showed.** With a lost file in `intake/`, or a tile that was still being copied, the backup lacked most or all readings, and nothing was `Left out`.
With `identity` gone, datasets lost their names and retentions beside a sound ledger, and a deleted one came back. The backup had the cut of the folder's last start, so `backup` would replace it too readily.

**Cause.** `Salvage` asked the ledger only whether a folder with each tile's number existed.

**Fix.** `Shortfall` makes the checks of a starting node. Each tile needs a checkpoint that reaches the ledger's last trimmed cut for it, and each untrimmed chunk must have been read, unless the checkpoints of all its tiles
hold it. A ledger that is behind some checkpoint is reported as not current, since it cannot know of later tiles. The catalog comes from the newest of the ledgers and `identity` files, and the cut is the highest that any file shows.
Whole segments of an unfinished copy are saved too.

**Cost.** One folder of a cluster that was killed under load now gets `Left out` and status 1 if its ledger names writes that only the other two had. That is the truth.

**Tests.** `SalvageTest`. `DamagedFolderIT` had asserted the lost name beside a ledger; it now asserts the name there, and `unnamed-1` without the ledger.

An independent test of this fix flipped a bit near the end of `ledger/log`. The part before it passed for the whole ledger, so the chunks that the rest named were missed in silence.
A damaged ledger is now named too, as is a lone node's that ends before its `reach`: `SalvageTest.aLedgerThatIsDamagedNearItsEndIsNamed`.

`DamagedFolderIT` then failed: it left the ledger's last record damaged and expected status 0, which was this very silence.
It now asserts status 1 and the cause with that damage, and status 0 once the record is mended.

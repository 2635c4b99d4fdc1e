# One tile can hold every dataset's buffer (open)

**Found by** a run on many machines, whose own cause was mended. The buffer's single trim point remained.

**What is gone.** One replica that lags, or never gets its copy, stops no write: the trimmer passes it once the buffer is half full.

**What is left.** If two of a written tile's replicas lack it, the trimmer must keep that tile's chunks, since they are the second copy. It cannot trim later ones either,
so the buffer fills, and writes to all datasets are refused until a copy is made. That takes faults on two machines. Nothing is lost.

**No fix was tried.** It needs a trim point for each tile or dataset, which changes the ledger's entries and the buffer's files.

**Tests.** `LaggingTileTest` has both cases, and the second is expected to fail.

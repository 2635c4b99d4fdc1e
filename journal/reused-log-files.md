# Reused log files

## The problem

In 0.4.1, writing and syncing the intake buffer cost 188 ns a row over three replicas, and another 0.26 cores at 1 x. The kernel took 82% of that. Appending 32 KiB and syncing took
121 to 134 µs of CPU, and the same over a used file 45 to 53. Each chunk also went through CBOR and was copied five times, which allocated 371 bytes a row.

## What each part gains

These are one thread's CPU in ns for a row's copy, from `WritePathBenchmark` on a busy Xeon with ext4.

| | chunks of 3,000 rows, two runs | of 24,000 | bytes allocated |
| --- | --- | --- | --- |
| before | 100, 99 | 61 | 146; 115 |
| raw parts, copied once | 57, 56 | 30 | 0 |
| and over a used file | 24, 23 | 17 | 0 |

On three real nodes at 300 syncs a second, the disk's threads fell from 0.067 and 0.074 cores to 0.045 and 0.049, and their wake-ups from 1,770 a second to 1,170.
The price is room: at 1 x the folders were 0.3 to 0.5 GB larger in all.

## The format

| question | answer | rival |
| --- | --- | --- |
| Where is a file's generation? | In its name, which is durable before any record is written | In its first bytes. Damage there would cost every record, where it costs none |
| Where do the records end? | At a mark, which the next write replaces | At the first bad header. A flipped bit in the last header would then look like a stale tail |
| Which files are reused? | Full, undamaged ones that this process wrote | Any. A copy of a running node's folder can hold a later generation under an earlier name |
| What if a spare has left the page cache? | Writes are padded to a whole page, or the kernel would read it first. This was reasoned, not timed | Direct writes. They saved 6 µs more, but every pull would read the disk |
| How many spares? | Any number, but each for two checkpoints' time, and only while a whole buffer would fit beside them | A fixed 0.5 GB. That is too much for a small disk, too little for one trim at 4 x, and keeps deleted readings for ever |

Erasing readings needs only to delete `intake/spare-*` and trim: a reused log's stale tail goes with its file.

**Two things are less sharp than before.** A disk that loses power may keep a later sector of the last write and not an earlier one. With the mark behind it, that is reported as damage, though nothing acknowledged is lost.
And damage that wipes out both the last record and the mark is taken for a torn write. Telling these apart needs a second sync for each write. Either way the ledger names the chunks that a node must hold.

## What went wrong

- A start deleted its predecessor's spares at once. A test showed that a lone node which stops for damage must delete nothing, so they now expire like any other.
- The simulation's audit rescanned a log only when it had grown. It now counts syncs, and the simulated disk can tear a write over old bytes, or die halfway through one.

## Raft's log stays as it is

With [one beat](one-beat.md), three voters sync about 150 times a second. At 75 µs each, overwriting would save 0.01 cores, which is not worth a new format for the ledger.

# Counting copies at every step

## The problem

Of 24 safety bugs that a reviewer planted in 0.3.1, 16 passed every test, among them "never call fsync". The simulation checked answers, and a wrong answer needs two things in a row: the bug thins the copies, and then the one disk that is left is lost. Trimming after one copy failed 0 seeds of 800.

## Options

| option | result |
| --- | --- |
| more seeds alone | 3 of the 16 failed 2 or 3 seeds of 800; the others none |
| a test for each bug | catches that bug, and is tied to the class that has it |
| count what would survive a power loss, at every step | chosen. A missing sync, an early trim or an early confirmation now fails seed 1 |

The audit reads each disk's durable names and synced bytes through a read-only `Disk`, with `Stores.open` and the buffer's own scan. So it knows no file format, and a new index or new threads need no change to it. It counts again when the ledger asks more of the disks, and when a file that it relied on goes. With it a seed takes about 0.2 s of a core. Files of production size would be read again at every sync, so the large drills go without it.

An invariant only helps if a run gets there. Trimming after one copy needs two replicas that starve while the buffer fills, so such sequences are staged with `Scene`, and the audit judges them. No simulation can see a missing `fsync` in the real disk's code, so `SyncsIT` traces a node with `strace`.

The same idea serves freshness. A client shows a stale answer only if it asks just after another has been answered. The simulation now holds each request against the cut that a majority of the seats knew at its start, which is far more often ahead. A round that ends before its cut is known passed 100 seeds without that, and fails within them with it.

## What fresh bugs showed

About 100 more were planted across the server, and run against the related tests and about 100 seeds. Some 20 got through. Nearly all removed a guard against a narrow race, such as a vote in a forgotten term or a heartbeat of an earlier start, or moved a limit by one unit. Random runs are poor at both, so those got unit tests.

The last six needed a staged sequence each, five of them in `OutOfStepTest`:

- a node with an old map copies a tile that has since been narrowed;
- it uses slices that were cut by a newer map;
- a start does not compare the cuts in its folder with the ledger, only its streams and tiles;
- a late request of an earlier start registers it again;
- a 404 for an admin command is given before its cut is confirmed;
- a gateway takes the horizons at cuts that a snapshot skipped for known.

Two real faults turned up. A copy of a request that came seconds late, after a restart, made the source of a tile's copy read outside a file and stop. And a deletion that a snapshot skipped was answered with 404, though it had run.

## Wrong guesses

- The floor for cuts first counted whatever any process of a name knew. With two processes of one name, a round may rightly hear from the one that knows less.
- Giving the audit a task of its own on the main loop shifted every seed's random numbers, and a drill that depends on them failed. It now draws none and adds no event.
- Patches went stale at any nearby edit. A bug now names the text that it replaces, whatever its layout.
- The store's tests keep their own `MemoryDisk`. The simulation's disk lies in a module that depends on the server, so sharing it would take a third module.

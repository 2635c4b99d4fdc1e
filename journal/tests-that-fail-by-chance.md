# Tests that fail by chance

## The problem

Two full runs of the checks failed on code that had passed them, each in another test. So the tests were searched for whatever else can differ between two runs of one commit. The runs below had AVX2, on a machine with a load of 40 to 190 on 32 cores.

## What can differ

| what | how it was checked | found |
| --- | --- | --- |
| the compiler | every test that counts bytes was read | One depended on it: see [vectors on the heap](vectors-on-the-heap.md). The other two count arrays of megabytes, which no compiler removes |
| the collector | every test that reads `/proc` or waits for memory was read | `RoomComesBackTest`, below |
| the simulation, between JVMs | below | nothing |
| unseeded chance | a search of the tests' source | only the first port that a test tries |
| a busy machine | the unit tests of all modules but `sim`, eight JVMs on four shared cores; the map's tests twice; some of the classes on real nodes, beside other work on seven cores | 3,129 unit tests and the map's 66 passed. `ChaosIT` did not, below |
| files that change under a test | every `Files.walk` was read | `ErasingIT` walked the folders of running nodes, and a file that goes between the listing and its attributes fails a walk. It was not seen to fail, and now lists each folder itself |

**`RoomComesBackTest`** checks in `/proc/self/maps` that the store discards the mappings of deleted files. The store refers to them weakly. So a collection at the wrong moment left one to the JDK's own thread, which is the likely cause of its one failure, and could as well remove one that the test expects.
A wait of a second had been added for that thread. The test now keeps every mapping reachable, and waits for nothing. That is stricter, since the collector can no longer do the store's work.

**The simulation** tested that a seed repeats within one JVM. That misses the order of `Set.of` and `Map.of`, which each JVM draws anew. So each world's hash of its events was compared between two JVMs.
One had the vector kernels, one core and a young generation of 600 MB. The other had the scalar kernels, three cores, 48 MB, other identity hashes and another time zone.
All 2,464 worlds were equal, in 776 tests of 130 classes out of 137. Only the first case of each parameterized test ran, and sweeps had few seeds.

## Seeds that flip with any change

A seeded test repeats on one commit, but any change that moves an event deals all seeds anew. A test of 14 seeds for a promise that fails in 1% of them then fails after one change in ten.
That happened to `DistantMachineTest`. The cure is to run a thousand seeds and mend the cause, as for [a batch that left too late](bugs/a-batch-left-a-distant-writer-too-late.md), and not to choose other seeds.

## A start cache that was not made

`StartCacheIT` failed once with "could not make a start cache", and its folder went with the log that said why. It now prints that log.

- **The first guess was a race for ports.** The stand-in asked for free ports, let them go, and bound them later, while its own HTTP listeners asked for any port. By arithmetic that hits about one training in a thousand. `HeldPorts` now keeps them bound, without listening, until the nodes do.
- **The likelier cause is the training's low priority.** It was stopped for 12 s after every 3 or 6 s, as a busy machine would. One run of two failed with that message: the first TLS handshake had timed out, and only the later clients dialled again. By reading, a 408 did the same, and so did a founding that was repeated after its 503 and then refused as a second one. All three are now waited out.
- **The next two runs showed one more.** The stand-in's threads get 3 s to end, and one still wrote to the folder that was being deleted. That no longer fails a warm-up, and the next start deletes the rest. It has no test, and the stopped training was not run again.

The same faults ended a real node's warm-up early, with a warning.

## What is left

- **`ChaosIT`** takes about 62 s, and the tests give any command 120 s before they call it hung. On seven cores that it shared with much else, it was still going at 120 s. It took 72 s in a full run at a load of over 100.
- **The scripts in `known-issues`** get 240 s each. They usually take up to 71 s, and one took 166 s in a run on a very busy machine.
- Both limits were raised, and put back: a fault test may be replaced only by one as strict, and no run that was shown to be sound has reached either. Limits inside the scripts and the tests on real nodes were not compared with their usual times.
- **`StoppedImportIT`,** by reading: after SIGTERM, `import` waits 200 ms for the thread that reads its pipe. If that thread has bytes in hand and gets no core for so long, they are neither sent nor counted. This was not seen.
- Nothing ran with AVX-512.

## An export's memory, a moment after its end

`StreamTest.anExportWaitsForItsReaderAndThenDropsIt` failed once on a busy machine, with 4 MiB still leased. It waited for the export to be closed, and then read the memory at once. But an exchange that ends keeps its lease until the work that it awaits has come back, which is after the closing.
The test now waits for the same 0 bytes, as the other tests of leases do, so a leak still fails it. The cause was found by reading, and the race was not staged. An independent reading agreed, and found no leak: the work is the queued callback of a cancelled wait for the socket.

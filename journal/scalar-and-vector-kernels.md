# Scalar and vector kernels

## The problem

A study of 0.4.1's cold starts timed its loops under each compiler. Vector code made C2 indispensable, and C2 took up to 29% of a cold cluster's CPU.

| ns a row: vector / scalar | interpreter | C1, profiling | C1, plain | C2 |
| --- | --- | --- | --- | --- |
| search a leaf | 2,330 / 43 | 201 / 3.5 | 92 / 2.0 | 0.16 / 0.71 |
| unpack | 10,300 / 61 | 1,440 / 9.7 | 443 / 2.8 | 0.45 / 1.5 |

The study advised removing the Vector API, at 1.9 times the CPU for a warm search. That is the main job, so each loop has both forms instead.

All runs below were on four cores of a machine with a load average of 30 to 150 on 32. Its speed drifted twofold, so they compare only roughly.

## What the interface costs

Nothing that these runs can show. Each pair shared one core, twice, on one tile of 22 million rows, and gave equal digests. The figures are mean µs a query.

| | files: before; behind the interface | hot index: constant forms; switched after a trial |
| --- | --- | --- |
| `StoreBench` | 300, 280; 289, 278 | 81, 84; 72, 68 |
| `RegionBench`, polygons | 2,178, 2,268; 2,285, 2,216 | 862, 893; 901, 898 |
| corridors | 2,147, 1,909; 2,087, 1,930 | 634, 558; 652, 564 |
| heat maps | 6,400, 5,884; 6,834, 5,567 | 2,235, 2,116; 2,930, 2,234 |

The first pairs ran on different cores, and showed losses of 7% and 18% in `StoreBench`. Neither came again on a shared core. There the side with the trial starts late and ends alone, which flatters it.

## When a large node switches

The JVM does not tell a program what it has compiled. So `VectorTrial` runs both forms on made-up input, which also makes them hot, and switches a family of kernels once its vector form takes under twice the scalar's time, 20 rounds in a row.

- Alone it takes 2 s and 6 CPU seconds, with AVX-512 or AVX2. Amid a replay on full cores, the packed kernels took 11 s and more, and the trial's thread 2 to 4 CPU seconds.
- With vectors of 128 bits, two families never won in 20 s, and stayed scalar.
- The packed kernels are given no column of over 32 bits, so each is compiled again when it first meets one.

| three nodes of 3g at 0.1 x and 450 queries a second, restarted in turn with no rehearsal | query p99, ms | ack p99, ms | writes refused |
| --- | --- | --- | --- |
| vectors from the start | 1,130; 1,200 | 1,300; 1,110 | 4; 6 |
| **scalar until the trial ends** | 201; 126 | 371; 389 | 0; 0 |

After a power loss it gained nothing that stood out from the noise: see [starting warm](starting-warm.md).

## What failed

- **A low priority for C2 from the launch.** At nice 10 the trial took 15 s in place of 2, and its thread spun for 10 CPU seconds.
- **Forbidding C2 to inline the vector forms** left the trial as long: 2.1 s for 2.2.
- **Loading the module after the start,** through the JDK's internal `Modules.loadModule`, so that a large node's cache would keep its profiles. The node ran, but the JVM could not write the cache: `NoClassDefFoundError` for `Vector`. Training without vectors was not tried, since this rests on internals anyway.

# The checks on two cores

## The problem

`.ci/run` should pass on a machine of two cores, and that had not been shown. It was run under `taskset`, on two cores of a
32-core virtual machine whose other cores were busy. Of the 66 tests that start real nodes, 65 pass. `ChaosIT` does not.

`ChaosIT` runs three nodes and their clients, at about 60 writes and 90 reads a second, with thresholds so small that files are
sealed and merged all the time. Given twelve cores it used 3 to 6. On two, the nodes commit one or two cuts a second, the clients send their
writes again, and `queries-go-on` and `writes-go-on` break. The runs that reached their check showed no lost reading and no wrong answer.

## What was tried

| cores | JVMs | result |
| --- | --- | --- |
| 2, shared with other work | as shipped | 40 to 56% served, and over the test's 120 s |
| 2 | as shipped | over 120 s too. In another run the compilers had a third of both cores after 50 s, and `/metrics` did not answer in 10 s |
| 2, shared | C1 alone, in the nodes and in `chaos` | passed, with both cores full |
| 2, shared | the same | failed, by the fault below, and did not recover for 45 s |
| 2 | the same | failed: 47 cuts in all |
| 2 | the same, and 16 s of warm-up at the first start | failed: 210 cuts. The check of the record then took 137 s |

C1 alone saves about 55 of the nodes' 210 CPU seconds and 20 of the clients'. But vector code and CRC-32C are then slow, and took
22% of a profile. The rest of that profile is flat: no method has 5%. So it was not adopted. The test keeps its load and its limits.

## A fault that it found

A node was cut off, and the other two dropped it from Raft just as it came back. The voters of the fresh-cut rounds follow Raft's
some cuts later, and the status took its `ledger` column from those. So it showed three members, beside a warning that they were
changing. `chaos` took the cluster for whole and killed one of the remaining pair. With more cores that state probably passes too soon to be met.
A node is now a `member` only while both count it.

## What is left

- `ChaosIT` fails on two cores.
- The compilers' threads run at nice 0, and the client loops at nice 5. So on full cores a cold node compiles in preference to answering.
  Lowering the compilers' priority was not tried.

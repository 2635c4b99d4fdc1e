# Vectors on the heap

## The problem

A test counted the bytes that a search of the hot index allocates once it is compiled. It passed wherever it was run by hand, and failed in one full run of the checks: 11,688 bytes against 4,000, after all 20,000 rounds.
A kernel that puts a vector on the heap in each turn of its loop [takes 4 to 17 times as long](the-start-of-each-column.md#tried-and-left), so the failure could not be waved away.

## Finding it

Maven's JVMs run many classes, so the compiler's profiles depend on which came before. Each JVM here ran some of the store's test classes and then the search. If that did not settle, Flight Recorder named the allocations. All had AVX2.

| before the search | JVMs that did not settle |
| --- | --- |
| three classes at random, on a quiet machine | 4 of 108, one of them at exactly 11,688 bytes |
| `SearchMemoryTest`, `RowSetTest` and `ConcurrencyTest`, on a busy one | 7 of 12 |
| the same, after the change | 0 of 12. Two more ran out of their 25 s while one kernel still waited for C2 |

Each time it was one vector of `siftInts`, which only the branch `if (filters > 1)` inside the loop used. That side took 4% of the turns. The vector was boxed once for each scan, of about 100 rows, so this fault was a cheap one.
The compiler's logs of a good and a bad JVM showed the same intrinsics and the same failures to inline. The bad one had 109 speculated class checks for 93.
The likely cause, which was not proved: a class check on one side gives the variable a new type there, the two sides meet in a phi, and C2 does not always see through that to remove the box. The earlier fault had the same shape, with a sum.

## What was done

`Species` states the rules, and `VectorRulesTest` checks them in the bytecode: no vector in a field, a parameter or a result, and no branch in a loop that passes over a use of a vector. It fails on both kernels that broke the last rule.

| ns a row, in the cache; thread CPU on a busy machine, three runs | before | after | how |
| --- | --- | --- | --- |
| tags, with no coordinate, where shorts do not serve | 0.98 to 1.00 | 1.04 to 1.09 | `siftByOne`, with a filter that all rows pass |
| tags and one coordinate | 1.11 to 1.14 | 1.04 to 1.08 | `siftByOne` prepares no second filter |
| tags and two | 1.32 to 1.40 | 1.31 to 1.41 | `siftByTwo`, 90 lines that repeat the other |
| the total of a tail's marked rows, with every other word empty | 0.28 | 0.33, in two runs | the empty words are passed over in the loop's step. An inner loop for each word took 0.42 |

Of six runs of the old code, one more took 1.58 in the first line, and of five of the new, one took 1.21 in the second.

## The test

What C2 makes of a loop cannot be a test. It depends on the profiles, on when the compiler's threads get a core, and on the processor: with 128-bit vectors, these searches never settle, and allocate 2 MB.

| option | judgement |
| --- | --- |
| A JVM of its own, with `-Xbatch` | Repeatable on one processor, but not across them. And on the made-up input of a node's trial, the faulty kernel showed no box in 14 runs, 13 of them with `-XX:+StressIGVN` |
| A higher limit | The next box may be larger, and the outcome is still the compiler's |
| **The scalar kernels under the same limit, and the rules in the bytecode** | The search allocates at most 1,952 bytes, also with `-Xint`. Neither depends on a compiler |

**That is less strict.** It misses a box that has another cause, such as an operation that the processor lacks, or a new JDK. So the old form stays, and is off by default. Run it after a change to a kernel or the JDK, with other classes before it:

    mvn -Dnolint -pl server test -Dtest.forks=1 -Dsurefire.runOrder=alphabetical -Dgridfold.compiled=true -Dtest='SearchMemoryTest,ConcurrencyTest,PackedSlabTest'

## What failed, and what is open

- **Wrong guess: the processor.** It needed neither AVX-512 nor a node's limits on inlining.
- **`-XX:-UseTypeSpeculation`** removed a box in a harness of one kernel. In the real search it boxed nearly every vector, 1.7 MB a search, in 14 JVMs of 14.
- **`stepPast`, which sorts a grid's rows, boxed in each turn in 1 of the 108 JVMs,** 3 MB a search. It keeps the rules. It had been inlined into its caller, which a node's `-XX:FreqInlineSize=120` forbids for a method of its size. That this was the cause is a guess.

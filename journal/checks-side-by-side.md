# Checks side by side, and a quick one

## The problem

`.ci/run` took 22 to 28 minutes on 32 cores, since its steps ran in turn and most used a few. So nobody ran it before a merge. The aims were 15 minutes for all, and five for a check before each merge.

## What was built

One build without the linters serves every step. The linters compile a copy. Each module's tests are a step, and work that no real clock can fail has the kernel's idle priority.
`CollapsesTest` has a test for each seed of new tiles, and judges the 20 together at its end.

`.ci/quick` has the linters, 200 seeds, each release's folders, three real nodes, and all unit tests but the classes in `.ci/slow-tests.txt`. A list was chosen over a tag, since the planted bugs' runner reads it too.

## Figures

These are single runs on a virtual machine of 32 cores, **beside other builds and tests**.

| run | seconds | outcome |
| --- | --- | --- |
| the unit tests and linters alone | 52 to build, and 396 | the tests passed. Two of the simulation's JVMs grew to 22 and 25 GB, so their collector now trades less memory for time, and a class takes half of the cores |
| the 51 classes on real nodes alone, six at a time | 579 | passed |
| everything at once | 1,229 | `ChaosIT` and one test of `bench` ran out of time |
| those that a clock judges first, and then the rest | 1,101 | both passed. The real nodes' step took 934 s, and the simulation's 810 |
| the quick check, with one slow class more | 380 | the simulation's step took 328 s |

With nothing else on the machine, all the checks passed in **844 s**, of which the real nodes' step took 704. The quick check was stopped after 420 s: its linters and the simulation's tests had not ended, and all else had passed after 267.

So the first aim is met, in one run, and the second was missed. The work is roughly 20,000 CPU seconds, or ten minutes of all the cores, and the tests on real nodes are the longest step. Most of their time goes into starting JVMs.

## A quicker quick check

The two steps that had not ended were cut down. These are CPU seconds from a busy machine, and the whole has not been timed on a quiet one since.

| step | before | after | how |
| --- | --- | --- | --- |
| the simulation's tests | 3,780 | 1,870 | ten more classes are left out, each of over 100 s. `SimulationTest` stays, at 400 s. The server's tests take 880 s in all, and none of them 100 |
| the Java linters, with one file changed | all files | 31, in 22 s | the copy gets the build's classes, and Maven compiles only the files that are newer. A change to a `pom.xml` lints all |

A planted null and a planted fault of format each failed the step. It does not see a changed annotation break a caller that has not changed; `.ci/run` does.
Error Prone's own `-XepExcludedPaths` was tried first, and cannot say "all but these": its patterns have no look-ahead.

## What the quick check misses

Of 331 planted bugs, 52 are caught only by tests that it leaves out, most by `HotIndexTest`, `ClosedTilesTest` and `TwoForksTest`. Before the ten further classes went, it was 32 of 309. That is an upper bound, since other tests were not tried on them.
The 40 that rest on the simulation's seeds were run with 200 in place of 1,000 (`sim/planted-bugs/run --quick`), and all were caught. The others name a test that it runs unchanged, and were not run again.
It would also have missed [a real wrong answer](bugs/a-waiting-read-lost-rows-to-a-smaller-box.md), which only seed -480 showed.

### Single tests of slow classes

Later 66 planted bugs rested on classes that are left out. Each was run, to learn which test catches it first. `.ci/slow-tests.txt` now names those tests that took under 50 s on a very busy machine.

| | tests | planted bugs | seconds, at a load of over 100 |
| --- | --- | --- | --- |
| added | 31 | 45 | 461 |
| still left out | 10 | 20, of which five are `NamesakeTest`'s | 1,453 |

Three classes that no planted bug names went in exchange: `MovedMembersTest`, `MovedOutsidersTest` and `RoughFoundingTest`, which took 899 s in the same run. The whole check has still not been timed on a quiet machine.

**One bug escaped its own test,** `move-every-copy-into-one-zone`. The test's tile was idle when the disks filled, and only a written one is moved. And the bug removed only the second of two checks, which that scene cannot reach while the first stands.
The test has a second case, and the bug removes both. So no test fails if only the second goes.

### The simulation's longest classes

The classes' times in a full run were dealt to the quick check's JVMs in 200 random orders. That overstates, since a full run is busier. The build takes 45 s before them.

| step | seconds of its classes | ends after: least, median, most |
| --- | --- | --- |
| the server's | 848 | 109, 122, 143 |
| the simulation's | 2,473 | 260, 329, 422 |
| that, without `FloodedGatewaysTest`, `ManyMachinesTest` and two tests of `SlowTileTest` | 2,096 | 183, 231, 281 |

So those are left out. It costs one planted bug, `a-late-tile-has-no-bound`.

## Wrong guesses

- **Idle priority would keep the simulation from slowing real nodes.** With every virtual core busy, the host took up to a fifth of the time, and tests on real nodes took two to five times as long.
- **The optimising compiler would speed the linters up.** The server took 51 s in place of 67, for twice the CPU.
- **A module's tests can be chosen by their package.** Three classes lie in another module's, and would have been dropped with no word. They are chosen by their files.
- **Running the tests of what was touched is enough before a merge.** After about 50 commits checked so, the first full run had 11 tests that failed for other causes than time. One was a real fault in a restore's message, and one showed two old livelocks in elections.

**Timed at last, it took 367 s,** from a fresh clone of 4990446c on 32 idle cores, with no Java file to lint. The build took 53 s and the simulation's step 314, so the five minutes are missed, and so were the estimates. All the checks took 955 s on 28 cores beside other work.

# Checking the third fixes of 0.5.1

Three independent tests ran on 915fcda0, and four on the fixes that followed. Their finds are in [bugs](bugs). None lost an acknowledged reading.

## A record at the full load

Four nodes of two cores, with default thresholds, got 400,000 readings and 2,000 queries a second for 32 minutes. They had 17 faults, one at a time, and three of those outlasted `give-up`.

| checked | result |
| --- | --- |
| 746 million readings, with tags, resends and late rows | 3,682,718 answers and 1,916 exports were exact. 15 answers could only be bounded |
| deletions, retentions and declarations | 9,972 answers were exact, 28 bounded, and 4,194 exports right |
| queries at sound nodes | **10,079 of 3.08 million got 429, and 178,573 took over 200 ms,** the worst 3.3 s. The nodes had two thirds of the documented cores, and the waits were not traced |
| returning nodes | five were still unready after 130 s |

No hour was regrouped in that time. The checker was not shown a planted error.

## Changed tests

Independent checks read these changes.

| test | verdict |
| --- | --- |
| `HeapSoakIT` | [The old one was wrong](bugs/heap-soak-counted-repeated-rows.md), and the new one is as strict |
| `writes-go-on` in `chaos` | As strict as at a7733d99, but for the documented 503. It cannot show that this comes only once on a connection |
| the map's writes | They were made to retry, which was looser. That is undone |
| `merge-lag-refuses-queries` | A new target had made it an open bug, so refusals went unchecked. It is split in two |
| the tests of manifests, quantities, Kafka groups, trials, nginx and slow leaders | As strict, or stricter |

`StartCacheIT` now passes over the folder `vouchers`, which each start writes.

## Leads

- `LastCopyTest.aLossAmidAGrowthIsNamedWhole` and `LittleRoomTest.aReturningNodeReplacesItsOutdatedCopy` each failed once, on a change of timing that was not kept. [The first was a fault of the simulation's audit](bugs/audit-counts-an-accepted-chunk.md). The second was not traced.
- On crowded cores, one run of `chaos` had refusals of 5.6 to 5.8 s at a node that was cut off.
- A write that is refused after its claim still fixes a dataset's quantity. That has since been [reproduced and narrowed](bugs/refused-write-fixes-the-quantity.md).
- A manifest's lost copy was never written again. [That is fixed](bugs/manifest-lost-with-its-copy.md).
- A manifest of 0.5.0 could once not be read from SeaweedFS. Two repeats read it.
- A long export may break if each replica in turn is paused for over 30 s.
- The status once named a node as not upgraded, 40 s after it was.

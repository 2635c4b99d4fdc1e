# One memory queue

## The problem

A write [leased memory as it was parsed](http-memory.md), and then asked for six times as much. So [five large gzipped writes refused each other](bugs/large-gzip-writes-starve-each-other.md) on an idle node for 40 s.
Six classes also kept a sum of bytes, each in its own way.

## Options

A write's peak is six times its rows, which are known only once it is parsed.

| option | verdict |
| --- | --- |
| reserve at the request's head, and leave the body in the socket | Not built. A client could hold everything by declaring a length, and gzip declares nothing useful |
| reserve the worst case, 21 times the text | Not built. A body of 3 MB would need all of a small node's share, and would never get it beside a watch |
| parse, and then wait for the exact peak | Not built. Those that wait hold their rows, so beside a write of nearly the whole share all would be refused |
| count waiting bodies apart, up to a fixed cap | Not built. A node of 512m has no heap to add |
| **reserve 8 times the text, or the body and half of the share; correct that after parsing, in the same place in the queue** | Half is enough to parse any write that can be stored, and keeps a second such one waiting with only its body |

So a write reserves twice, though the second only shrinks the first unless it needs over half of the share or its rows are very short. A gzip body that understates its size still grows its lease, or gets 429.

**The cap on waiting bodies follows from the oldest.** They may hold what it does not need, and past that the youngest are refused. It then waits only for running requests and uploads, so there is no deadlock and no new number.

Requests of up to a sixteenth of the share never wait: that much is left beside the largest anyway, and a live feed must not queue behind a backfill. A wait ends after a second, so that the write's 3.5 s still end within five.

## Results

The five writes were all stored, in 8 s and with 6 refusals, in one run on three busy cores. `LimitsIT` and `LargeWritesIT` pass.

`large-requests-refused` stays open. It is about 503s, which this memory never gave, and its script needs 20 quiet cores. It was not run.
A large plain body still gets 429 at its head if four times its length is not free, since uploads that keep coming could otherwise starve the oldest.

## The other accounts

| account | now |
| --- | --- |
| `MemoryBudget` | a `MemoryQueue`, and its own rule for sharing among clients |
| `WriteMemory` | `MemoryQueue`s, and its own rule that a queue may grow until it is as large as what is left |
| `QueryGateway`'s sum | a `MemoryQueue` |
| `RegionRoom`, `BacklogRoom` | unchanged. Each would fit a claim that never waits |
| `store.RoomQueue` | unchanged. It counts rows, and a seal must pass the merges that wait, so order of age would be worse |

Only bodies wait. No rule went, the wait is a new one with one new constant, and the code grew by about 200 lines.

# Where the documents of 0.4.0 disagreed

An independent reading compared the manual, the changelog, the original requirements and the first draft of the API. This is how 0.4.1 settles each disagreement.

## The product was mended

| it was | now |
| --- | --- |
| Merge lag may only slow a query, but 271 were refused | [none is](bugs/merge-lag-refuses-queries.md), and the guarantees name merging and splits |
| A drained member's deleted folder seemed to count as a lost disk for good | it counts only if that node starts again, and [restarted members ask the others](bugs/old-ledger-never-asked-the-others.md) |
| "No node exits because of its own files", but a read error or a full heap stopped it | [bad sectors are repaired](bugs/bad-sector-stops-the-node.md), and the known ways to fill the heap are closed. The guarantees list the stops that protect data |
| Both InfluxDB paths ignore `org`, but `/write` refused it | both ignore it |

## The promise stands, and is not always kept

| promise | where it fails |
| --- | --- |
| With one fault the others answer every query; a refusal takes 5 s at most; an answer takes 200 ms | under heavy load. The README's known issues have each case, and the guarantees name the load that the nodes are sized for |
| A restarted pair serves within 30 s | `/readyz` came later in five runs, which the benchmarks now show |
| A jump of all clocks drops next to nothing | it [does so at the jump](bugs/clock-jump-spends-saved-allowance.md). While all stay ahead nothing can tell, and the guarantees say what that drops |

## The text was mended

- A write is acknowledged at two copies, not three. 503 and 429 each have one meaning, and a single write may get either during a fault. A feed past its limit gives way to queries.
- Quick queries reach back about 20 minutes. Thirty days within 200 ms take 18 machines, not twelve.
- `chaos` checks neither wrong clocks, failed syncs nor the number of copies; the simulation does. A drain pauses once the lost node is down.
- A warming node listens on one more port. A certificate's expiry is no histogram, and the alert for 5xx says so.

## The manual was already true

It is the reference, where the first draft of the API or the requirements say otherwise.

- A node needs a majority of the ledger's members to answer, and one sound replica of each tile. A member is one of the ledger's three, and no other node.
- A small node takes fewer rows than 32 MiB can hold, and its 413 says how many.
- A node may send a write twice under overload, with no fault, and `earliest_cut` then says so.
- Merge workers slice chunks, and each replica folds its own rows.
- Only aggregates and grids are gzipped, a slow watch may skip events, the log of slow queries is bounded, and a piece's search counts against a rate.
- The largest run had 1,000 nodes on 50 machines. Nothing has run on 1,000 machines.

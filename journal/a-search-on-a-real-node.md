# A search on a real node

## The problem

[At 4 x](holding-four-times-the-load.md#half-an-hour) the slowest queries wait for a core, and searches are a node's largest cost: 0.8 of its 3 busy cores.

## Questions for separate machines, written before the runs

`StoreBench` can hold only two or three of the twelve tiles beside other work, and two samples gave 139 and 397 µs a query, with different profiles. The smallest cluster is three servers, and eight cores of load.

- With 19 minutes of 4 x stored on all twelve tiles, which parts of a search, and of the rest of a node, cost most?

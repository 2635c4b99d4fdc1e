# Thirty machines at 24 times the load

## Questions for separate machines, written before the runs

One machine carries a sixth of this load, and has no network whose cost could be seen.

| question | smallest cluster |
| --- | --- |
| At 12, 18 and 24 x, how much of a machine goes to the network, and is that by bytes or by packets? Do slow machines get less? Do held refusals stop the decay past the limit? | 30 servers of four cores, and 48 cores of load |
| Do 1,000 small nodes still collapse when a feed of 3 x doubles? One machine has memory for a tenth of them | 25 of eight cores, and 16 cores of load |
| Does any promise break when machines really lose their unsynced writes, or are cut off? Killing a process keeps its page cache | five servers of two cores, and a recorder |
| What does each gain there, by itself: fewer batches for a busy writer, larger batches, longer gaps between cuts, rounds with the quickest voters, and short scheduler slices? | 30 servers of four cores, and 48 cores of load |
| Does an empty cluster of 18 take 12 x at once? With ten minutes stored, what does the crowd cost it? | 18 servers of four cores, and 24 cores of load |
| With those changes and ten minutes stored, what do the thirty hold through a restart and a lost machine? Is it 24 x if a fifth core carries the tunnel? | 30 servers of four and then of five cores, and 48 cores of load |

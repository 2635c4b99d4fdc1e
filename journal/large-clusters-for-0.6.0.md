# Large clusters for 0.6.0

These runs follow [the earlier ones](thirty-machines-at-24-times.md), on the code of the release.

## Questions for separate machines, written before the runs

One machine carries a sixth of the first load, has memory for a tenth of the small nodes, and has no network whose cost could be seen.

| question | smallest cluster |
| --- | --- |
| With the savings back, cheaper searches and [moves that count their cost](what-a-move-costs.md), do 30 machines hold 24 x for ten minutes, with ten stored, through a lost machine and a restart? | 30 servers of four cores, and 48 cores of load |
| If not, which multiple passes both faults with none refused? | the same, and 36 cores of load |
| Do 1,000 small nodes take 3 x at once when warm, go on storing under a feed of 6 x, and recover from it? Does 0.5.1 do better, on the same machines and with the same client? | 25 of eight cores, and 24 cores of load |
| Do cheaper searches end the crowd's refusals, at 12 x with ten minutes stored? | 18 servers of four cores, and 24 cores of load |

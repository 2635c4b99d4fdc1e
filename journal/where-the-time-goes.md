# Where the time goes at four times the load

## Questions for separate machines, written before the runs

One machine cannot give three nodes 16 GiB and a disk each while other work goes on beside them.

| question | smallest cluster |
| --- | --- |
| With 19 minutes of 4 x stored and a page cache of 3 GiB, how much of a node's time is computing, sending, the disk and waiting? What makes the slowest 1% slow? | three servers, and eight cores of load |
| The first answer was spoilt by hosts that took up to half of two machines. With no change of layer, does the pool hold what 19 minutes of queries need, or do searches reach the files? | the same |
| What gives way first when 30 machines of four cores start into 24 x, and once ten minutes are stored? One machine carries a sixth of that | 30 servers, and 48 cores of load |

# Seven cold, small nodes refuse requests as a drain begins

**Found by** `chaos` seed 105, in [the last checks of 0.5.0](../the-last-checks-of-0.5.0.md). **It is not fixed.**

Its command was not kept. The one in `known-issues/drain-on-cold-small-nodes.py` draws the faults in the order that entry gives, and one run of it refused 454 writes in a row and 5 queries, where the first had 457 and 5.

**How it shows.** The load meets seven nodes of 512m on five cores, a drain begins a second later, and then another node is destroyed. Writes fail for 10 to 18 s, first with 503 and then with 429.
In two whole runs, no later fault broke a promise, and no answer was wrong.

**Cause.** The cores are short. In one run's first 15 s, 4.5 to 4.8 of the five were busy. The clients took about 1, the nodes' compilers 0.7, and folding and building 0.6 to 1.1, since `chaos` has tiny thresholds.
The main loops have no higher priority than those, and waited for a core five or six times as long as they ran. In another run cuts were half a second apart, and a commit took 2 s.
So a batch whose writer is lost has no time for a second one, and the retries become an overload.

**Attempts.** Each line has runs of the first fault at least, on five quiet cores. Priorities were set from outside, thread by thread.

| nodes | owed writes that failed, in each run | passed |
| --- | --- | --- |
| before [the fixes for a slow leader](slow-leader-refuses-writes.md) | 186, 275 | 1 of 2 |
| with them, as all below | 36, 169, 185, 328; and 663 and 1,345 in the whole runs | 1 of 6 |
| the compilers at nice 10 | 338, 473, 2,066 | 0 of 3 |
| a start cache, which `chaos` does not make | 18, 104 | 2 of 2 |
| folding and building at nice 10 | 0, 32, 56 | 3 of 3 |

The runs differ too much to tell the first two lines apart.

**Why it stays.** The last line undoes [the fix that kept 80 small nodes from collapsing](cold-small-nodes-collapse.md), whose feed waited for seals that got no core. A thread cannot raise its priority again.

**Left to try.** Give a small node two pools for building, and use the one at the feed's priority only once unsealed rows near their share of the heap. That needs `cold-nodes-recover` as its control, on 16 quiet cores.
Whether folding or building matters more was not tried.

**Test.** The script. The simulation has none for it.

# Nodes mixed two histories of a lone founder

**Found by** an independent test of lone founders on old folders, and of trials on copied folders. Both give one cluster id two histories.

| test | how it showed |
| --- | --- |
| `put-back-founder-splices-histories` | After the manual's recovery, a node that kept running counted 133 of 430 readings |
| `paused-node-stops-no-old-founder` | The founder went on, and counted 700 of 900 |
| `trial-folder-stops-live-founder` | A sound founder exited with 70. 0.4.0 passes |
| `onceThatNodeIsBackItShowsNoLessThoughItHasOutrunItAndRestarted` | A founder that had restarted in its second history counted 6 of 12 |

**Cause.** A view took entries by their number alone, from any node. The [earlier check](late-node-joined-a-second-history.md) ran only at a node's start, knew only the founder's latest start, and blamed the founder for any difference.

**Fix.** One comparison, made before a node takes anything from a process of the founder.

- `ledger.History` lists which start wrote each cut. The founder adds itself before it writes, and keeps the list in its folder, so the list goes back with the folder. Two ledgers are the same up to a cut if one start wrote it in both.
- `node.HistoryFence` lets entries in only from the founder, and only from a process whose history continues the node's. A starting node takes its first map from anyone, and drops it if it is of another history.
- A node that has lost the founder for 2.5 s gives its peers no readings, since they may be in another history by then.
- Of two histories, the second stops. That is the one that left their last common start at the lower cut, or at the same cut later by every clock that the two starts heard. In doubt, the founder stops.
  So it does if a node that it had registered before the parting has followed a copy of it.

| option | why not |
| --- | --- |
| A hash chain, or the list of starts, in the ledger | 0.4.0 refuses unknown fields, so it would take a feature level and end the way back |
| Label each batch of entries, and keep relays | 0.4.0 cannot read a changed message. A label sent apart may be out of date when the entries come, and a relay of another history could also end a round |
| Always stop the founder | The recovery could never end while one node had seen the second history, and any trial's folder could stop the live cluster |
| Tell a trial by its new address | A cluster that moved, and whose old folder then starts at the old address, looks the same, and would answer from its past |

One mistake on the way: a trial's copy registers before it is compared, and so passed for a live node that had followed a copy. The script caught it.

A second mistake: at first the founder's clock alone ordered two starts. One that had gone back with the folder then stopped the node, and kept the founder answering from its past.
Now a start notes the earliest and the latest clock among its own and those of the nodes that answer it, so it takes all of those being wrong alike.

**What is left.** A trial that starts before the stopped live founder does is the first history, so its folders can still stop that founder. Nothing is mixed or deleted, and the founder says why.
`aTrialThatBeganBeforeTheLiveFounderRestartedDoesNotStopIt` is expected to fail: the same folders and messages arise when the founder has gone back, and then it must stop.
Histories that part under a founder of 0.4.0 are compared only at a node's start, as before. [Some old folders nothing can tell](old-disks-that-nothing-can-tell.md).

**Cost.** Only beside a lone founder: no relays, one round trip at each start, and one small write on the founder. Beside a founder of 0.4.0, a node waits 3 s after its own or the founder's start.
The file `history` replaces `lineage`, which no release had. 0.4.0 ignores it and `TellHistory`.

**Tests.** Those above, and `TwoHistoriesTest`.

# Asking whether a node may stop

**The problem.** `/readyz` told a balancer that a node serves, and an operator that the next node may be touched. The second needs every file read, which takes about 80 minutes a terabyte, while a restarted pair must serve within 30 seconds.
[`FirstScrub`](bugs/ready-before-its-files-are-read.md) let one of a pair wait and not the other. That one could be ready with a damaged file, and an operator who then replaced its fellow's disk lost readings.

**The design.** The two meanings are apart. `/readyz` says only that a node serves, and `FirstScrub` is gone. `gridfold status --may-stop NAME` runs `control.StopCheck` on the node that is asked:

1. It gets a fresh cut, and asks every other node that is up for a new heartbeat.
2. Each gets a fresh cut too, and answers half a second later. By then it has checked its share of the buffer for every chunk that was acknowledged before the question.
3. At another fresh cut, the answers are judged. A node is sound if it has answered, has caught up, has room, and has read all its files since its start.
   Every other node with a duty must be sound, unless it is given up. Sound nodes must hold two copies of each tile and stream, on two machines, and be a majority of a ledger that has a leader and is not changing.

| option | why not |
| --- | --- |
| Judge `/v1/status` in the command | It lists only 2,000 tiles and no streams |
| Judge the leader's last heartbeats | They show a stopped node as holding its tiles for 1.5 s. A script that stops one node and asks about the next is quicker than that |
| Demand three checked copies, the leaver's too | A failing node could then never be stopped, and its copy is about to go anyway |
| Look only at what the leaver holds | Two nodes could then be away at once, and most promises are for one |
| Keep `FirstScrub` as well | Neither of a pair may ever stop, so it would protect nobody who asks, and it kept a serving node from the balancer |

On four real nodes under a feed, 40 questions of 40 got a yes while all were sound, and the command took about 2 s. Each node was then stopped as soon as it was allowed, one with an emptied disk.
Each time, the question about the next got a no until the last was back.

**Cost.** A rolling restart that asks now waits for each node to check its files. The answer reserves nothing: two operators who ask at once may both get a yes.
Damage that came after a file was last read is not seen, as anywhere else.

**Tests.** `MayStopTest`. Its first test replaces `aReadyNodeOfAPairHasASoundCopy` and `theFirstReadyNodeOfARestartedPairHasASoundCopy`. It has the same damage and restarts, empties the same disk the moment that it may,
and takes the third node's segments too, so that the readings survive only if the damaged copy was mended. `ThreeNodesIT` runs the command on real nodes.

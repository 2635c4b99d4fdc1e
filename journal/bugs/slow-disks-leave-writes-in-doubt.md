# Too slow disks left writes in doubt

**Found by** the simulation, with 150 ms for every sync and three times the feed that such disks take.

**How it showed.** A third of the refusals were 503s: 6,800 to 12,900 in 22 s, on eight seeds.

**Cause.** A writer gives a batch up by the time for which it has waited there. The gateway then sent it to another, however old it was, so it was still with some writer when its time ran out.
And a gateway whose memory was full called it a standstill if nothing had been acknowledged for 250 ms, which is less than the gap between such cuts.

**Fix.** Once writers turn batches away, a gateway withdraws a batch that has less time left than eight of the usual gaps between cuts (`CutPace`). When every copy has been refused, its writes get 429. A standstill now takes a second.
Six gaps left a few 503s on 2 of 12 seeds, since some commits take 2 s.

A 429 now rests on a writer's refusal, which it remembered for only 4.5 s. A copy that the network repeated later was stored after all, as a test showed. So `WriterReplies` keeps the last refused id of each gateway for good.

**What is left.** The first checkpoint, after about 15 s, stops all three disks for 3 s, and 400 to 1,400 writes that are on their way get 503. The simulator books a task's fourteen syncs in one piece, so a real disk may be kinder.
`moreThanSlowDisksTakeGets429` spans that moment, and is still expected to fail, though [a second cause](small-chunks-starve-in-full-cuts.md) was mended. On 16 seeds there was no 503 before it. The gateways' limit still comes and goes.

**Cost.** In such an overload a write waits for about a second in place of two before its 429. The stored rate did not fall: 5,100 to 5,900 rows a second, against 4,200 to 5,500.

**Tests.** `WriteCreditTest.slowDisksOnEveryNodeStillStoreTheUsualFeed`, now on three seeds and with no 503, and `aWriteThatGot429StaysOutThoughTheNetworkRepeatsItsBatchMuchLater`.

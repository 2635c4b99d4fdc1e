# Drains and plans that thin nothing

## A drain that the cluster can no longer afford

Of four nodes, one was drained and another destroyed before the drain ended. Three machines were healthy, but 18 of
38 tiles stayed on two copies, since no policy would give a draining node anything.

| option | outcome |
| --- | --- |
| rank draining nodes last, in place of excluding them | every policy needs it (tiles, streams, voters, full disks), and each must also stop moving things off that node |
| cancel the drain by itself | the operator's intent is lost, and `drain` would report an end that never came |
| **pause it in the map** | one policy, `Drains`. The others see a node that stays, and the drain goes on when a node is added |

At first a node that was already empty was never taken back, since its operator has been told to delete it. The drill
that loses a machine at each step of a drain then failed 5 trials of 104: three healthy machines, and two copies. The
fear was misplaced. Voters now change through a joint group, which outlives the newcomer's loss, so deleting a node
that was taken back leaves the cluster where it would have been without it.

At first a drain was paused only once the lost node was given up. On separate machines, the 34 tiles that were made in
that minute then had two live replicas beside an idle third machine. Now it pauses as soon as the node is down.

## Zones

With three zones of two nodes, a drain left 4 of 17 tiles in two zones for 13 s. A node takes six copies at a time,
and the seventh tile took the best node that had room, in whichever zone. Now a tile waits for a busy node if no other
spreads it as well, by machines and zones alike. The same hole was open when the successor was merely down, so a
draining node now keeps its copy until the others spread as far as the staying nodes allow.

## A plan that is stuck

A node reported one trim point for all its tiles, so a planned tile whose pages kept failing held every dataset's
buffer until writes stopped.

- **A deadline alone** was the smallest change. But a large hand-over may rightly take minutes, and the buffer fills
  in about four at the full feed.
- **Leaving planned tiles out of the number** is unsafe by itself. A heartbeat sent before a layer took over would then
  vouch for tiles that it had left out, and the buffer would be trimmed past their files.
- **Chosen:** a heartbeat has both numbers and names its newcomers, so the leader picks the right one for each tile.
  Once the buffer is half full it waits only for serving tiles. A plan also has a deadline of twelve looks at the
  tiling, which doubles each time that it proves too short.

## A long search

Replicas keep a second of versions. A search of 1.6 s was hedged to a replica that no longer had the cut, and that
reply restarted the query, which cancelled the search that had the cut pinned. Treating the reply like an absent tile
was the obvious fix, but then a query whose first replica is dead or behind waits 2.1 s where it restarted at once. So
the query waits only while a replica that it asked has not replied at all, and still answers probes.

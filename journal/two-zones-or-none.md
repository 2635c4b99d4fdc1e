# Two zones, or no write

## The problem

Given three zones, 0.5.1 acknowledged in two, unless all others were full or given up. It then went on in one and warned, and the loss of that zone lost those readings.

## The rule

While the nodes that are not being drained span three zones, copies count only if they lie in two. One test, `ClusterMap.outlivesAZone`, replaces two that asked whether a better place existed.

| step | before | now |
| --- | --- | --- |
| acknowledging | in one zone, if the stream's first two replicas shared it | in two |
| fit nodes in one zone only | 429 only if a disk was full and another zone merely down | 429, with the cause |
| trimming the buffer, and switching to a new layer | in one zone, if the tile's other replicas were full | in two |
| moving a tile off full disks | dropped its last replica outside a zone, history included | keeps that one |
| a lost zone | stopped counting once given up | counts until it is drained. Its last node is not forgotten |

The first design changed only the acknowledgement. Reading showed that the trim, the move and the forgetting would each have undone it a little later.

**What it costs.** Two full zones stop the writes, and so does one lost zone with a second at fault. Draining the lost zone's nodes ends that: it is the operator's word that two zones are all there are.
Going on in one zone and warning lost, because a warning does not bring readings back.

## Giving up outlasts elections

Each new leader counted a node's silence from zero, so a leader that changed more often than `give-up` never gave a dead node up. Every node already counted how long its map had shown a voter as down, and a node as given up.
`Absences` now does both for all nodes. A new leader still listens for `down` itself first, so a node that has just returned is not given up.
In the review, real nodes gave one up after 25 s, with a `give-up` of 24. Storing the time in the map lost, since it would rest on the leaders' clocks. `CrashLoop` still counts within one term.

# After an outage of all, members that had moved never found each other

**Found by** two independent tests, one of disks and one of the operator's procedures (`power-loss-after-replacements`).

**How it showed.** Two members had joined by seeds, and one or both had been replaced at new addresses. After a restart of all, every node gave 503 for good, and the log advised `--absent`.
Both were connected to the third member all the time.

**Cause.** A member votes only once it has heard from all the others. A third party's address came only from the applied map, which needs a leader to be current, or to be sent at all.

**Fix.** `identity.Sightings`. Twice a second, a node that cannot commit gives its own address to its founders, its seeds and the members that it knows of. Each message and each reply also
carries the addresses that its sender has heard for members in the last 10 s. So members meet through any chain of running nodes. Such an address stands in for the map's until the node can commit again.

Every address starts at the running process that it names, and none comes from a map. So a copy for a trial hears only of the other copies.

| option | why not |
| --- | --- |
| Apply the whole log at a start, for its addresses | An emptied member has no log, and nobody's log has its new address |
| Let an unregistered node send its map | A copy would lead its fellow copies to the live cluster |
| Ask only one's own peers whom they are connected to | Members that were given different seeds have no peer in common |

**Cost.** Up to about a dozen small messages a second from each node while it cannot commit, and none otherwise. `Whereabouts` is a new message, which 0.4.0 ignores.

**Tests.** `MovedMembersTest`, with `CopiedFolderTest` as before.

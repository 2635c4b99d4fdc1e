# Catching up below the queries

## The problem

A returning node's pulls were sliced, and their rows added, by the feed's pool, which never gives way. That held on its peers too, which were carrying its clients.
And it was asked for shares from the moment that it had registered.

We killed one of three nodes of two cores in [the simulation with limited cores](cores-in-the-simulation.md), for 25 s, at loads that the other two only just hold. Its code came back warm.
The figures are the small queries' p99 in ms at the sound nodes, from its start until it was ready. They are single runs, one for each seed.

| catching up runs | a machine each, 600,000 rows and 4,000 queries a second | four shared cores, 400,000 and 3,000 | ready after, s |
| --- | --- | --- | --- |
| while it is away | 38 to 81 | 6 | |
| with the feed | 556, 661 | 1,865, and 5,047 refused | 8.3, 8.3; 5.8 |
| on its own pool, at the large queries' weight and priority | 210, 277 | 2,369, and 6,678 refused | 8.1, 8.8; 7.8 |
| the same at nice 10, which we chose | 305, 86 | 232, and none refused | 8.8, 9.2; 10.2 |

Weights order only one process's work, and a returning node has no queries of its own to give way to. So on shared cores only the kernel's priority helps.
We did not use the large queries' own pool: each pull would queue behind up to two seconds of them, and a replica might never draw level.

## Who is asked

A gateway that sees a replica's node disconnect or restart passes it over until its answer to a probe says that it has been ready. By itself that cut the reads sent to the node before it was ready from 35 to 93 to none, over three seeds at 500,000 rows a second.
It did not change the p99 there, since a tile that is behind refuses at once. It is meant for a node whose tiles are level but whose code is cold, which these runs did not have.
The node is still the last resort, so after a restart of all nothing waits for it. A gateway that had never considered the node before the restart learns of it only from a probe.

## A wrong turn

At first the new pool seemed to gain nothing, or to lose: 940 to 1,192 ms against 189 to 459. A timeline put the harm in the first two seconds, before any row was pulled.
The simulation priced every bulk byte as 500, since each of its rows stands for so many, and so a snapshot of the ledger cost as 180 MB would. The ledger's bytes now have their real price.

## Left

In some runs all writes waited 300 to 400 ms once, about half a minute after the kill, whether or not the node was back by then. No replica was holding credit. We did not find the cause.

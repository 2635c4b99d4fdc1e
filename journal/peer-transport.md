# The peer transport

## The problem

A query makes two round trips between nodes, and between small cloud machines each cost about
260 µs of CPU, nearly the same for 64 bytes as for 64 KiB. The same peers also exchange chunks and
tile copies of up to 100 MB, which must delay no small message, and must fit a node of 512 MiB.

## What was chosen

- **Small messages travel on the main loop's own thread.** They are encoded by the sender's thread
  and decoded where they are used, so none changes threads on the way.
- **A write waits for the end of the loop's turn.** 10,000 messages sent in one turn leave in at most
  two writes (`PeerNetworkTest`). Netty runs tasks for up to a second before it reads sockets again;
  that is cut to 1 ms.
- **Bulk messages have their own connection and thread.** They leave in steps of 256 KiB and are
  assembled on the heap. Netty's usual frame decoder would hold a whole message in direct memory, of
  which a 512 MiB node has 51 MiB. Both lanes share one port, so a connection names its lane in seven
  clear bytes before TLS, and moves to that lane's thread.
- **A connection is used both ways,** so that a reply carries TCP's acknowledgement and a seed can
  answer a stranger. The price is that a proxy for fault tests must block both directions.
- **The handshake names the cluster and both nodes.** A local cluster that moves to new ports still
  has the old ones in its ledger, where another cluster with the same node names may now listen.

These were chosen by reasoning; their rivals were not built.

## TLS

Both ends in one process, pinned to one core of an AMD EPYC that other work shared. The figures are
CPU time of the transport's threads for a message and its small reply, in three alternating runs,
each after two warm-up passes. The code is that of commit 7352223.

| provider | small, µs | 256 KiB, µs |
| --- | --- | --- |
| none | 24.4, 23.2, 25.1 | 222, 226, 224 |
| BoringSSL (netty-tcnative) | 24.9, 30.0, 27.7 | 339, 354, 317 |
| the JDK's | 28.2, 27.0, 28.1 | 602, 461, 540 |

For small messages the two cannot be told apart. For bulk, BoringSSL adds about a third of what the
JDK adds, so it is the one used.

## Many stuck peers

Netty's water marks bound each connection, at a step plus 128 KiB, but not their sum, and a node that cannot
allocate for a send stops. Staged with 100 paused peers, a sender took 27.7 MB of direct memory, over half of
a small node's 51 MiB.

A link now has one step out at a time. Steps shrink from 256 KiB to 4 as a lane's unwritten bytes near an
eighth of its queue's limit, so a peer that keeps up is slowed but never shut out. The same trial takes 11.2 MB
with an eighth of 8 MiB (`PeerNetworkTest`); a small node's eighth is about 3.4 MB. Closing the stalest
connections, as the front end does, was not built: it would drop messages to peers that are only slow.

## Dead connections

Without `TCP_USER_TIMEOUT`, Linux retries for a quarter of an hour, with pauses that double, so a
healed network can stay unused for a long time. With it at 3 s, between two network namespaces whose
link dropped everything for 14 to 17 s, a sender gave its connection up after 3.9 s in each of three
tries. Messages flowed again 1.0, 0.6 and 0.3 s after the link healed.

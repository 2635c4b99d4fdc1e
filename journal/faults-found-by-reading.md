# Faults found by reading

The code was read against the sources of MicroRaft 0.9 and JDK 25, against what Netty, Jackson,
FastCSV and the Kafka client are known to do, and against the four promises. The simulation cannot
show most of these faults, since it has no real heap, mapping or HTTP client.

## Mismatches with what the code relies on

| fault | evidence | now | test |
| --- | --- | --- | --- |
| The JDK's `sendAsync` delivers replies on the common pool. A caller that filled that pool never got an answer. On two cores one task fills it. | A write timed out after 15 s against a node that had answered. The failure of a client test on two cores had been put down to load. | Each attempt blocks a thread of the client's own. | `GridfoldTest.callsGoOnWhileTheCommonPoolIsBusy` |
| `GZIPInputStream` takes a later member with a broken header for the end. `import` dropped the rest of the file in silence. So did a write, if its members had one size. | by reading | The data must end in the last whole member's size and CRC. | `WholeGzipTest` |
| Reading a mapping past its file's end raises `InternalError`, a little later. It stopped the node. | A real node exited at the first query after `truncate`. No answer was wrong, since each block is copied and then checked. | It is damage, and the tile is copied from a peer. | `ShortFileTest`, `HaltIT` |
| MicroRaft only logs an exception in its handlers, and the member went on voting. | by reading | It stops the node. | `ReplicationTest.anExceptionInsideMicroRaftStopsTheNode` |
| MicroRaft's election time-out is fixed. | 21 terms in two starved minutes of simulation | 3 terms; see [consensus.md](consensus.md) | `ReplicationTest.starvedMembers…` |
| Running out of mappings is an `IOException`, and was reported as a failed disk. | by reading | The message names `vm.max_map_count`. | none |

The first answer to the short file was a better message for the stop. That was wrong: the guarantees
say that no node exits over its own files. Catching the error at the access does not work by design,
since compiled code raises it later, so it is caught around whole operations. `ShortFileTest` passes
with 100,000 warm-up rounds too.

## Memory without a bound

| fault | evidence | now | test |
| --- | --- | --- | --- |
| An export pins the unsealed rows of its cut, and exports of different cuts share none. | A 512 MiB node at 120,000 rows a second died after 55 s, with a slow export opened every 5 s. | A finished tile is let go, and the newest exports are broken off past an eighth of the heap. The same run lasted its 150 s. | `HealingTest.slowExports…` |
| The buffer was bounded in bytes. While trimming waited for a node, tiny writes piled up cuts in every heap and snapshot: 40 million of them before half of 4 GiB. | by reading | It is also full at 100,000 cuts, or fewer on a small heap. | `HealingTest.aTrickle…` |

Refusing new exports with 429 would be kinder than breaking them. But hand-overs open scans the same
way, and one long backup would then stop every split.

## The protocol

| fault | evidence | now | test |
| --- | --- | --- | --- |
| A backfill waits up to 1 s for its turn, and then stood behind newer writes in the check of deadlines. A cut-off node could refuse it after 5.5 s. | by reading | Every admitted write is checked. | `WriteWindowTest` |

The storms that ran after these changes found a rival ledger: see seed 55753 in
[consensus-bugs.md](consensus-bugs.md).

## Looked at, and left

- Reading found no way to lose an acknowledged reading or to give a wrong or stale answer.
- Jackson's limits do not bind the wire format: a 400 MiB byte array and a list of 5 million arrays
  both came back whole.
- A new ledger member's first snapshot loops once over every entry that there has ever been. A year
  of cuts is 10 billion turns, on that member's consensus loop alone.
- A seed's link and its node's link share a socket. A frame of one can cut into a split frame of the
  other; the checksum then closes the connection.

## The second reading, for 0.2.0

It covered the server's changes since d218743. It found no way to lose a reading, count one twice or
give a wrong answer.

| fault | evidence | now | test |
| --- | --- | --- | --- |
| The pace of cuts fell for any replica that was behind, also one that was incoming or planned. On six nodes or fewer, each move or new layer slowed writes by 4% a tick, though no query waited. | by reading | Only a strained node or a serving replica slows it. | none |
| Direct memory was capped at 320 MiB, while connections and the replies' budget grew with the heap. Each stalled reply holds 64 KiB of it. | by reading; not reproduced | Above 4 GiB it is a thirteenth of the memory. | none |
| Only mapped segments are prefetched by address, and the store's tests and the simulation map to the heap. | by reading | Real files are compared with brute force. | `MappedFilesTest` |

The reading missed that a planned tile with a full replica refused all writes. A run with real
processes found that.

What the new code rests on:

- `Prefetch` reads by address, with no check of its own at the read. A mapping goes only when the
  collector finds it unreachable, and the search's batch holds each run until after the reads. A
  mapping that is closed by hand would make this a crash.
- A run that is built in a kept workspace is written to its file and dropped. Only its filter, which is
  new each time, lives on. A workspace whose build failed is not kept.
- The sieve forgets a filter only after its rows' segments are in the version, and an add takes the
  version and the filters under one lock.
- The vector search for an extreme reads lanes past a leaf's last strip. They count for nothing
  because `Planes.first` clears whole vectors.

The store's tests and `ShortFileTest` pass with `-XX:MaxVectorSize=16`, with 32, and with
`-XX:UseAVX=2`. Four nodes of d218743 took 1.2 million readings, the last 200,000 with no checkpoint
due, and were killed. 9bf752c gave the same export and series from their folders, also after every
reading was sent again, and after a founder's folder was emptied.

Left:

- The two kept workspaces are outside the limit on merges. By their arrays' sizes each can reach
  about 70 bytes for each of `segment-rows`. They are softly held, so they cost collections, not the node.
- A plan is dropped only when its nodes are down. If two replicas of one planned tile have no byte
  left, by the code it waits for room and refuses writes meanwhile. This was not staged.

## The third reading, with the sources open

| library | what was opened |
| --- | --- |
| MicroRaft 0.9, sources jar | `RaftNodeImpl`, `RaftLog` and its ring, the leader's and followers' state, the handlers of appends, their success replies, snapshots and votes, and the tasks for flushes, heartbeats, elections and transfers |
| Netty 4.2.21, sources jars | `HttpObjectDecoder`, `HttpObjectEncoder`, `SingleThreadIoEventLoop`, and parts of `AbstractChannel` and `ChannelOutboundBuffer` |
| Netty, the rest | `CleanerJava24Linker` from the public repository, at another commit. No sources of 4.2.21 could be had for the common, buffer, handler, codec-base and epoll modules, so the allocator and TLS were judged by running them |
| Kafka clients 4.4.0, sources jar | polls, commits and closing in `ClassicKafkaConsumer` and `ConsumerCoordinator`; parts of `FetchCollector`, `NetworkClient`, `NetworkReceive` and `SslTransportLayer` |
| JDK 25, `src.zip` | `FileChannelImpl.map`, `ImplicitSession`, and the temporary buffers in `sun.nio.ch.Util` |

Gridfold does not use Vert.x. Syncs and renames were read against what Linux is known to promise, not
against the kernel's sources. The same goes for the JDK's HTTP client.

| fault | evidence | now | test |
| --- | --- | --- | --- |
| Netty has one limit on direct memory for the whole process, and a stalled client holds a buffer of 64 KiB. The limit on connections allowed for 24 KiB of heap. Netty's error is not the JVM's, so the front end logged it only for debugging. | 2,000 clients that did not read, or that stopped within a head: a 512 MiB node lost its peers and reset other clients' writes. | Waiting buffers get a third of it, and the longest waiting are closed. With 2,500 such clients no other write failed. With TLS, Netty then held 24 of 51 MiB. | `SlowClientsTest`, `StalledClientsIT` |
| On JDK 25 Netty calls `malloc` itself, so the JVM's buffer metrics do not show that memory. | 50 MiB taken, 1 byte reported | `gridfold_memory_socket_buffer_bytes` | `StalledClientsIT` |
| G1 gives an array of half a region a whole one, and scans pinned tails that nothing counted. | 512 MiB nodes died under legal writes | See [http-memory.md](http-memory.md). | `LargeWritesIT` |
| Kafka ignores a key that it does not know. A byte-order mark or a typing error in `security.protocol` meant plain text. | With the error, a whole topic was read unencrypted, in silence. | The mark is dropped, unknown keys are named, and TLS keys without a protocol are refused. | `KafkaTlsIT` |
| Kafka puts the cause of a bad key store several levels deep, and takes a listener of another protocol for a silent one. | A wrong password gave only "Failed to create new NetworkClient". | The message has every cause, and a time-out names the protocol. | `KafkaTlsIT` |
| A poll can move past a transaction's marker with no record, and that was never committed. The group seemed to lag for ever. | by reading | It is committed. | `KafkaTlsIT` |
| Kafka skips records that it deleted unread, and says so at a level that was hidden. | by reading | That message is shown. | `KafkaTlsIT` |

With right settings, TLS worked the first time: PEM, JKS and PKCS #12 stores, client certificates,
PLAIN and SCRAM, all four codecs and both group protocols. Two ingests read 6 million readings over
mutual TLS while the broker, one of them and a node were killed. The count and the sum were exact.

What held:

- MicroRaft takes a new leader's log as flushed, and a follower confirms entries that it already has
  without a flush. Both are safe only because storing a term syncs the whole log here.
- A received snapshot is flushed before it is confirmed.
- Netty forgets a channel's cached executors when it is registered again, which `Preamble` needs.
- Every rename in the server follows a sync of the file, and is followed by one of the folder.
- `Prefetch` forgets its addresses when a search fails, so it never reads an unmapped one later.
- The JDK's temporary buffers for files do not count against the limit on direct memory.

Left:

- MicroRaft runs its pre-vote and election tasks from within others, through the method that only logs
  exceptions. One of its own there would not stop the node. Those of Gridfold's callbacks do.
- The loop over all past entries at a member's first snapshot is still there.

This reading also found that peers' unsent buffers had no bound in all. See
[the peer transport](peer-transport.md#many-stuck-peers).

## The fourth reading, for 0.3.1

It covered the stand-in, the clients' warm-up in `chaos`, the query queue, the links' steps and the ledger's
patience. The libraries were judged by running them and by their known contracts; their sources were not opened again.

| fault | evidence | now | test |
| --- | --- | --- | --- |
| A node never closes its logs, so the stand-in's stayed open until the collector found them. | Two deleted files were still open 22 s after `/readyz`. | `ScratchEnv` closes every file. | `ScratchEnvTest` |
| `chaos` took any server on its first port for its spare node, and would have sent it the warm-up's writes or a restore. | Another server's `/readyz` passed for the spare's. | The port is checked first. | `SpareTest` |
| A run of `chaos` that ended during the warm-up left a folder that made the next run in that `--dir` fail. | by reading | Each warm-up has a folder of its own. | none |

What held, on real nodes:

- A stand-in on a disk of 200 KiB, or on one that fills while it runs, neither stops its node nor keeps it from
  being ready.
- After SIGTERM or SIGKILL during a rehearsal, the next start deletes the folder.
- A node that loses its majority during either rehearsal is ready once the majority is back.
- Nodes of 384 MiB that took a flood of writes during their stand-ins answered each with 200 or 429. Only the
  real dataset existed afterwards.
- The stand-in's threads end, and its node is collected.
- 0.3.0 and 0.3.1 read each other's `Results`. Jackson ignores the second constructor, and an absent wait is 0.

Left:

- The stand-in's deleted segments stay mapped until the collector finds them, as a real node's do. That took up to
  40 s on an idle node.
- A bug or a disk error in the stand-in stops the node, like one in its own work. It is the same code and disk.

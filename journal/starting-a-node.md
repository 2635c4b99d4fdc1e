# Starting a node

## The problem

A restart is time with one copy fewer, and a test of 1,000 nodes starts many JVMs on each machine.
One program holds the node and every tool, Kafka's client and BouncyCastle among them.

## Options

From launch to the first write and query, for a lone node of 512 MiB at about commit 07ba27f, on cores
that other work kept busy:

| | CPU, s | anonymous memory, MiB |
| --- | --- | --- |
| no class archive | 4.4, 4.2, 4.1 | 105, 107, 106 |
| an archive dumped from a class list (43 MB, 7 s to make) | 2.5, 2.2 | 83, 93 |
| an archive written when a node exits (26 MB) | 2.1 | 84 |

An archive halves the CPU, but is tied to the JDK's build and to the jars' paths and times, so it
cannot ship in the release. `-XX:+AutoCreateSharedArchive` would make it in place, but does so while
the process exits. That is the wrong moment for a node that is halting on a failed fsync, and many
nodes would write one file at once. So the archive is an option in the operator's manual.

What is on by default costs nothing: `Main` loads only the command that was named, and the launcher
leaves the tools' jars off a node's class path.

## Memory

`--memory` is for the whole process, which is what a container limits. The launcher takes 170 MiB for
the JVM, and splits the rest: 80% heap, 15% direct buffers, and 5% for the collector's tables. A node
of 512 MiB with a full heap was seen at 357 MiB.

The first guess for freeing deleted files' mappings was `G1PeriodicGCInterval`. It fires only when no
collection has run in the interval, which under load is never, and young collections do not reach an
old mapping. The node asks for a concurrent collection every 20 s instead.

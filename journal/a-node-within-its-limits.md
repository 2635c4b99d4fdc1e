# A node within its limits

Each of these made a sound node useless, while it said that it was ready or blamed something else.

## Names that stop resolving

The lane for rows closes when idle, and the small lane never is. So with the name service gone a node kept its
heartbeats and its readiness, and refused every write, with no line in the log.

Keeping the bulk lane open would cost a hundred-node cluster thousands of idle sockets, and mend only this cause.
The JDK can serve stale names, but says nothing. So a node remembers each answer, and uses it when a look-up
fails or takes 500 ms. It also looks up peers that dialled it, since it might otherwise first need a name when
that is already gone.

For any other cause, eight failed dials of the bulk lane close the small one, and the log says why. The usual
detection of silent peers does the rest.

## Open files

The limit on connections followed only the memory, so 4,200 clients under `ulimit -n 4096` made the next file of the
store fail. Clients now get half of the files. Counting in each connection's own thread is not enough, since the
listener accepts ahead of it. So the listener counts, and stops accepting while closing lags. The peer port does
the same for connections that have not greeted.

Past the limit, the newest connections used to be closed unheard, a liveness probe's among them. Now the oldest of the
128 in excess makes room. With 4,200 silent clients on a loaded node, it held 2,002 files at the most, and answered each probe.
Clients that were connected went on; one that needed another connection got 429.

## Cores, memory and the temp folder

The launcher read `nproc` and one cgroup file, and so missed quotas, cgroup v1 and a unit's `MemoryMax=`. It now asks a
JVM, which takes about 70 ms.

Netty and Kafka's codecs unpack their libraries into the temp folder. Pointing them at the data folder would fail where that is `noexec`
too, so the build unpacks them into `lib/native`.

## Alerts

A rule on a node's own metric goes silent when the node does. The critical rule now fires on the absence of a ready node.
The same mistake ended the certificate's alert at the moment that the certificate did, and hid damage that
was counted before the first scrape. In `promtool`'s series, `0x30` is the number 48, and not thirty zeros.

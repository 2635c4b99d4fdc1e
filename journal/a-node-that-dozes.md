# A node that dozes

## The problem

On 1,000 nodes of 512m at the brief's load, the main loops took 33 cores whatever was stored, and waited for 40 more. The 900 idlest nodes took 27 cores, or 30 ms a second each. The aim was 5.
[An idle node](an-idle-node.md) had shown that a wake-up costs 170 µs whatever it does. On a busy machine it is 250 to 500, since a node that seldom runs finds its caches cold and much of its code not compiled.

So the limit is in wake-ups. A node must send two heartbeats a second, and hear that its relay lives and that the ledger has a leader. That is five wake-ups, or about 2 ms. It had about 60: one for each of 25 cuts, 23 for timers, and the rest for replies and for time-outs that found nothing to do.

## The options

| option | verdict |
| --- | --- |
| A node follows the cuts for some seconds after each request | Not built. `bench` gives each of 1,000 nodes a write every 2.5 s, so all would stay awake |
| **The answer to a round brings the entries** | Chosen. A request then costs no further wake-up, and no rate of requests makes a subscription worth while |
| The leader tells each node that a change names | Not built. Gateways also need to hear of closed streams, new datasets and new leaders, and the leader would dial hundreds of nodes |
| **Relays push every change but a trim** | Chosen. A node that dozes has as new a map as any other, so no policy needs to know who dozes |
| Heartbeats and renewals once a second | Not built. It would spare two wake-ups, but a dead relay could then silence its leaves for most of `down` |
| A node that dozes applies no cuts, and takes an image when it gets work | Not built. The chain's hash, which keeps forks apart, needs every entry |
| Fewer cuts on large clusters | Not built. It lengthens every acknowledgement |

No message is new. A renewal could already ask without subscribing, and a round's question already names the asker's cut. So a relay of 0.6.0 serves a node that dozes, which then fetches for each round and learns of changes up to 500 ms late.
Clusters without relays send what they did.

**Timers that would find nothing are called off** (`Pacer.callOff`). A probe, a round, a read and a batch each left one behind. The simulation's loops ignore the call, so its seeds on small clusters did not move.

## What each change gains

RESULTS

## The leader

The `scale` drill runs 1,000 nodes in one thread, so its profile shows whatever grows with the nodes, which 60 real ones cannot. Under the quick compiler the leader's sequencer and policies took 10.9 s of the drill's minute, and 6.7 of those were in `VoterChoice`.
Three times a second it weighed each of 1,000 nodes in the place of each of five members, in about 35 ms, during which no cut was made and the leader answered no round.
Nodes that share no machine or zone with a member are worth the same, so only the first of each kind is weighed now. That takes 0.3 s of the drill, and the whole 3.9. The rest is flat.

The lead's going round has [its own file](bugs/lead-goes-round-under-load.md).

## What went wrong

- **At first a node that had to wait for a cut subscribed.** A writer often knows a cut just before the gateway's relay does, so plain writes roused their nodes, for 90 wake-ups each time. It now fetches once.
- **At first any replica kept a node awake,** because the scrubber wakes each one every second. But the balancer spreads history over all nodes: in one minute it doubled the holders among 64. Only a replica that is written, read or moved rouses its node now.
- **Three runs collapsed before they measured anything,** one with the old code. With 10 to 15 cold nodes to a core and no start cache, `bench` sent each refused write to the next node. All of them then compiled the write path at once, and the ledger made under one cut a second for as long as the load lasted.
  It came back within seconds once the load stopped, and then took the same load. In the first, each node had a session of its own, so the kernel gave the leader no more than any other node. **That collapse is not mended.**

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

No message is new. A renewal could already ask without subscribing, and a round's question already names the asker's cut. So a relay of 0.6.0 serves a node that dozes, which then fetches for each round and learns of changes up to 500 ms late.
Clusters without relays send what they did.

**Timers that would find nothing are called off** (`Pacer.callOff`). A probe, a round, a read and a batch each left one behind. The simulation's loops ignore the call, so its seeds on small clusters did not move.

## What each change gains

Old and new nodes of 512m ran side by side in one cluster of 56 to 60, on six cores of a busy machine, with 22 to 25 cuts a second. Figures are ms of CPU a second, and wake-ups of the main loop, for four nodes of each kind, about two minutes into the load. Each is one run. All checked answers were exact, and one of the runs had 0.6.0 itself.

| a node that | the process | its main loop | wake-ups |
| --- | --- | --- | --- |
| holds nothing and gets no request: 0.6.0 | 24.1 | 20.3 | 52 |
| dozes | **6.7,** of which 0.9 is still the compiler | 4.0 | 6 |
| and has no threads for monitors and for refining | 6.2 | 4.1 | 6 |
| holds history, and gets 0.4 writes a second and some queries: before | 36.2 | 25.1 | 59 |
| dozes | 20.5 | 10.3 | 26 |
| and sweeps its writes more rarely | not comparable, see the scrubber below | 9.5 | 23 |

| change, by itself | gain |
| --- | --- |
| Cuts in batches, slower timers, and timers called off | These were built together. Of 46 wake-ups that went, about half were cuts. A gateway's main loop then took 16.5 ms for 2.5 requests a second |
| Looking at the disk at every tenth turn | 1.1 ms a second, from the threads for the disk and for Raft |
| Calling records' constructors directly (`DirectCreators`) | An entry of four chunks is decoded in 7 µs, not 21, in a loop under the quick compiler. Jackson adapted a method handle for each record |
| That, plain loops in `CutLog`, and no look at a round every 3 ms | The same gateway's main loop took 8.7 ms, and woke 27 times for 40. It was warmer too |
| No thread for idle monitors | 0.15 ms a second |
| No threads for refining | 0.35. **Left out:** holders have the same options, and their pauses were not measured |
| Gateways doze through refusals | In a simulated flood, at most 6 of 34 subscribe where all did |
| Cuts 50 ms apart on hundreds of nodes, for 40 | Not measured alone. It should spare a fifth of the work for each cut, or about a core of 1,000 nodes. 60 would bring acknowledgements to their limit of 200 ms, from 165 |
| Many small nodes scrub at every tenth tick | Not measured. 192 holders had taken 2.8 cores for it with no load. The first attempt read a tenth at each tick, and doubled the cost of small tiles, from 2 ms to 4.3 |

## On 1,000 nodes

This run had dozing, the cheaper entries and the leader's two mends, but not the rarer sweeps, cuts and scrubbing. Its searches had changed too. It is `bench` at 1 x, which gives each node a write every 2.5 s.

| cores, in the tenth minute | 0.6.0 | now |
| --- | --- | --- |
| main loops: running; waiting for a core | 33; 40 | 15.8; 2.4 |
| the 900 idlest nodes | 27 in the fifth minute | 11.2 |
| changes of the lead | 14 in 15 minutes | 1, in runs that included a collapse |

**The aim of 5 ms is missed:** 6.7 with no request, and 12.5 on that cluster. What stands in the way is flat:

| of a median node's 12.5 ms | |
| --- | --- |
| 1.9 | applying the entries, at 75 µs each with cold caches. Three fifths is decoding |
| 2.2 | Netty's loop and the kernel, for the wake-ups that are left |
| 3.4 | the rest of the main loop. No part has over 0.5 |
| 2.2 | parsing and answering its requests, and the load tool's asking for metrics |
| 0.9; 0.5 | the compiler; the watch on the folder's lock, which keeps its 250 ms because it races a second process |

The 31 relays take 0.11 cores each and the members 0.2 to 0.3, mostly for rounds. A holder's main loop is half sockets and framing, and no other part has over 6%.
Fewer rounds would gain about a core, and add 5 to 10 ms to every query, so their gap stays.

## The leader

The `scale` drill runs 1,000 nodes in one thread, so its profile shows whatever grows with the nodes, which 60 real ones cannot. Under the quick compiler the leader's sequencer and policies took 10.9 s of the drill's minute, and 6.7 of those were in `VoterChoice`.
Three times a second it weighed each of 1,000 nodes in the place of each of five members, in about 35 ms, during which no cut was made and the leader answered no round.
Nodes that share no machine or zone with a member are worth the same, so only the first of each kind is weighed now. That takes 0.3 s of the drill, and the whole 3.9. The rest is flat.

The lead's going round has [its own file](bugs/lead-goes-round-under-load.md).

## What went wrong

- **At first a node that had to wait for a cut subscribed.** A writer often knows a cut just before the gateway's relay does, so plain writes roused their nodes, for 90 wake-ups each time. It now fetches once.
- **At first any replica kept a node awake,** because the scrubber wakes each one every second. But the balancer spreads history over all nodes: in one minute it doubled the holders among 64. Only a replica that is written, read or moved rouses its node now.
- **Four runs collapsed before they measured anything,** one with the old code. With 10 to 15 cold nodes to a core, `bench` sent each refused write to the next node. That grew to 3,000 refusals a second, which took half of the six cores, and the ledger made about one cut a second for as long as the load lasted. A start cache did not help.
  It came back within seconds once the load stopped, and then took the same load. In the first, each node had a session of its own, so the kernel gave the leader no more than any other node. **That collapse is not mended.**

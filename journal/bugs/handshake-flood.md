# A flood of TLS handshakes kept out new connections

**Found by** a trial of a caveat in the guarantees.

**How it showed.** Three processes repeated one ClientHello at a `512m` node on one core, which greeted about 1,000 a second. From another address, `/readyz` and
requests with a token took 4 to 8 s on new connections. A connection that was open already had its answers within 0.2 s.

**Cause.** A loop greeted each connection as it accepted it, so the queue formed in the kernel's backlog, which is first come, first served.

**Fix.** With TLS, `Greetings` accepts connections as fast as they come, into a room like the backlog, where they have no TLS state yet. There `AddressLines` lets the addresses take turns, four connections in each round of the loop.
A full room stops the accepting, as a full node did before. Only a flood is turned away: the room is half full, and the address has 128 waiting in a line that is over a second old and has shown no token.

One core then absorbed 42,000 connections a second, and probes took 0.2 to 1 s on a crowded machine. Bursts of 900 and 5,000 connections with a token, from one address, had the same outcomes as before.

| option | why not |
| --- | --- |
| a rate of handshakes for each address | behind a proxy it is the rate for all |
| so many unfinished handshakes for each address | a few silent connections would keep out all who share their address |
| turn away any address that fills the room | it would reset a proxy's or a feed's burst, which used to wait |
| the room with Netty's own accepting | tried, and no better. Its epoll accepts one connection in each round, whatever `maxMessagesPerRead` says, so the queue stayed in the kernel. Plain HTTP still accepts that way |
| 64 greetings a round | at a full node, they would crowd each other out of the 128 spare connections before showing a token |

**Cost.** Up to 4,096 more open files and their small objects; without files for them the room is left out. Under lasting overload a connection waits in the room and in the backlog.
A client that opens thousands of connections at once, and sends no token on any for a second, loses some.

**Still open.** A flood from over 32 addresses fills the room, and a client at the flood's own address waits or is turned away with it. Nothing tells them apart before the handshake. `known-issues/handshake-flood-from-many.py` shows the first.

**Tests.** `known-issues/handshake-flood.py`, which failed before and now holds, and `GreetingsTest`.

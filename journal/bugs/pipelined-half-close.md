# A client that shut its sending side lost a pipelined or large reply

**Found by** an independent test of the clients.

**How it showed.** Of two pipelined writes followed by a shutdown, only the first was answered. An export broke off after 4 MB if it was read a second late.

**Cause.** Once a socket's input has ended, Netty 4.2 takes it out of epoll, but still counts it as added. The next wait, to read or to write, fails and closes it.
A test covered this promise, but the tests of `http` ran on NIO, and nodes run on epoll.

**Fix.** `HalfOpenEpoll` keeps the socket in epoll, edge-triggered so that a reset does not spin the loop. The tests of `http` now run on it.

**Tests.** `ConnectionTest.answersAClientThatShutsItsSendingSide` and `sendsSuchAClientMoreThanItsSocketHolds`, which fail on Netty's own epoll, and
`StalledClientsIT.aClientThatShutsItsSendingSideGetsEveryReply` on a real node.

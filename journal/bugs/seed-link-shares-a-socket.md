# Messages to a seed cut into those to its name

**Found by** reading.

**How it showed.** In a test that sent 2 MiB to a seed's address and as much to its name, the checksum failed and the connection closed.

**Cause.** The seed's link and the node's link wrote to one socket, each in steps that may end within a frame.

**Fix.** Once a seed's link knows who is there, it passes its messages to that node's link, so a socket has one writer.

**Cost.** A small message to a peer whose queue is full is now encoded before it is dropped.

**Test.** `PeerNetworkTest.messagesToASeedAndToItsNameDoNotCutIntoEachOther`.

# A flood of handshakes from many addresses kept others out

**Found by** the trial of [the first fix](handshake-flood.md), with 200 addresses.

**Cause.** Each address could keep 128 connections waiting, so 32 filled the room. The node then stopped accepting, and everybody queued in the kernel.

**Fix.** Once a line has had a turn and a second to show a token, it may keep only its share of half the room, and two at least. A crowd of honest addresses that still await their turn loses nothing.

**What is left.** A new connection still waits one handshake for each flooding address, and over 2,000 addresses fill the room. Nothing tells a client from a flood at its own address before the handshake: `handshake-flood-from-your-address`.

**Tests.** `GreetingsTest.aFloodFromHundredsOfAddressesLeavesRoomForOthers`, and the script.

# `LiveSecretsIT` failed once, waiting for a warning

**Found by** a run of the integration tests.

**Likely cause**, by reading, since the logs were not kept. The test waited for node a to say that it uses a peer's last address. A node does so only when it dials.
As a follower it need not, if the leader takes the new authority and dials before a's next heartbeat, and the other follower comes first too or needs no connection.

**Fix.** Any of the three may give the warning. All must still be ready and take a write while no name resolves.

**Test** of what the old one showed only by chance: `PeerNetworkTest.aNodeThatHasOnlyAcceptedDialsThoughTheNameServiceHasGoneSilent`. It times out if a node learns no address when it accepts.

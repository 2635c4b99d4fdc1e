# `LiveSecretsIT` failed once, waiting for a warning

**Found by** a run of the integration tests.

**Cause**, by reading, since the logs were not kept. The test waited for node a to say that it uses a peer's last address. A node looks a name up only to dial, and of two nodes
the one that next has a message dials. In an idle cluster both peers may come first.

**Fix.** Any of the three may give the warning. All must still be ready and take a write while no name resolves.

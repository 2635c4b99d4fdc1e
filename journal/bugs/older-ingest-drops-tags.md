# An ingest of 0.4.1 dropped declared tags

**Found by** an independent test of the Kafka ingest.

**How it showed.** 1,000 trucks were stored with no class, and committed.

**Cause.** It sends five columns, which the node took for a feed with no tags.

**Fix.** The client now gives its own `User-Agent`. A node refuses CSV that has the JDK's name there and `Gridfold-Cluster`, is
spelt as the commands spell it, and lacks a declared tag's column. An older command sends nothing else that tells it apart.

**Cost.** A program with an older Java client that sends just such CSV must upgrade, or add empty columns.

**It came back** while 0.6.0 was made. The rule and its test went, since nodes now refuse older commands. But that refusal knew only the types of 0.5.1's writes. The find's own script showed it.

**Tests.** `OlderCommandsTest.thoseWithNoTypeOfTheirOwnDropNoTag`, seen to fail without the fix.

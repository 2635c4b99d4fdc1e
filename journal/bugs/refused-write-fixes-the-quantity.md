# A refused write fixed a dataset's quantity

**Found by** an independent test, as a lead.

**How it showed.** On three real nodes, 200,000 lines of `coolant value=` got 413, since the smallest node could not hold them. The feed of `cars value=` then got 400, though the dataset was empty.

**Cause.** The HTTP endpoint claimed the quantity before the gateway had looked at the write's size, the cluster's pressure or its own queues.

**Fix.** A write carries its quantity to `WriteGateway`, which claims it after admitting the write. On the same nodes the feed now gets 204, and a third quantity 400.
A write with no rows still claims at once, since the Kafka ingest asks that way.

**Cost.** A write holds its place in the gateway during its claim, and both share one deadline. No message or format has changed.

**What is left.** A write that fails after its admission keeps its claim: its node dies, it times out, or a writer denies it credit. Nothing wrong is stored, and deleting the empty dataset frees the name.
The claim has to come before the rows, or two first writes could both be stored. To take it back, the leader would have to know that no node has such a write under way, and a write that got 503 may yet be stored.
That needs a fence in the ledger like a deletion's, which was not built. `norDoesOneWhoseNodeDiesBeforeItIsStored` is expected to fail.

**Test.** `QuantityClaimsTest.aWriteThatIsRefusedAsTooLargeClaimsNothing`, seen to fail with the claim before the admission.

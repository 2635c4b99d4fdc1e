# `bootstrap` founded a second cluster beside running nodes

**Found by** a lead from an independent test, and then shown on real nodes.

**How it showed.** A lone founder was started on an empty folder while its two other nodes ran, and `bootstrap` was already waiting for it. It founded a cluster within 0.3 s of its start, four times of four.
It then heard the others, and stopped because its folder and its ledger were of different clusters.

**Cause.** `Founding` asks the contacts and whoever has called. A lone founder has no contacts, and its nodes dial it again only every 0.4 s.

**Fix.** A node takes up `bootstrap` no sooner than a second after its start. Nodes that are stopped or cut off still cannot object, as the guarantees say.

**Cost.** Up to a second, once, when a cluster is founded.

**Test.** `bootstrap-beside-running-nodes`.

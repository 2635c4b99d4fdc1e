# A node in a crash loop was never given up

**Found by** an independent test of the operator's tools, with a disk whose syncs failed, under a unit that restarts the node.

**How it showed.** On four nodes, after 11 starts in 120 s, it still had its vote and its tiles, though the fourth stood by. A plain restart of another member then stopped the cluster.

**Cause.** Each start was a sign of life, so the node was never silent for `give-up`.

**Fix.** The leader counts the starts that are heard for less than five times `down`. Once three or more have gone on for `give-up`, the node gets no new work, its vote goes
to another if there is one, and it is given up whenever it is silent, with no wait for a reboot. One start that lasts, and [catches up](slow-crash-loop-is-never-given-up.md), ends all that.

| option | why not |
| --- | --- |
| keep it given up while it runs | a node that is ready would be kept from work that nobody else can do |
| a longer wait in the unit | it slows the return from every other stop, and helps no other supervisor |
| count to the present, and not to the last start | a node that had run well again for 3 s lost its vote |

**What is left.** A ledger on three machines does not drop such a member, so a restart of another needs it to answer between its crashes. A new leader counts anew.

**Tests.** `FailingNodeTest`, whose two crash loops failed before, and `known-issues/crash-loop.py`. As found, that script asked whether the status said `given_up` at one instant,
which it does only between starts. It now asks whether the vote and the copies have gone.

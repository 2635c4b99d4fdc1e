# A member with an ended certificate stayed up, and a sound one was dropped

**Found by** an independent test of the operator's tools.

**How it showed.** c's certificate ended while it ran. It stayed `up`, even as the leader. b then restarted, could not reach it, never became ready, and was dropped.
Also, a node whose clock was before its certificate's start said that its files did not belong together.

**Cause.** The end only made `/readyz` fail. Open peer connections went on, so c looked sound, and `Isolation` blamed the node that needed a new one.

**Fix.**

- `Withdrawal` watches the status while the node's certificate is not valid by its clock. If that is the only fault, with three members up and two healthy copies of each tile elsewhere, the node stands aside:
  it hands over the lead and withholds its heartbeats, so it is replaced or dropped like any silent node. It still answers, and comes back if another member fails before it has lost its vote, or at renewal.
- `PeerTrust` accepts a peer's certificate for 5 minutes past its end. So a member that restarts before the drop still reaches all others.
- The error and the status name a clock that is before the start.

| option | why not |
| --- | --- |
| close the peer connections at the end | `init` gives all certificates the same end, so the whole cluster would stop. And a restart in the 20 s before the drop would stop it until renewal |
| sound nodes hang up on ended certificates | a connection shows the certificate that it began with, not a renewed one |
| peers ignore the dates | an old key would be good for ever |

Tried on real nodes under writes, with equal counts afterwards: one certificate ends among three nodes and among four, all end together, a member is killed before the drop,
a member restarts after the 5 minutes, and one clock goes back 400 days. Renewal healed each.

An independent test let the others' certificates end 15 s after the first. The first node was dropped though it was no worse off, and one crash then stopped the pair. It now comes back for that too: `ended-node-stays-out-when-needed`.

**What is left.** Ends a minute apart come after the drop, and still leave that pair: `certificates-a-minute-apart`. Warnings travel in heartbeats, so the status no longer names the certificate of a node that stands aside: `status-hides-ended-certificate`. Keeping a down node's last warnings would not survive a new leader.

**Cost.** Of three nodes a pair remains until the renewal, and the loss of either then stops the cluster. A node's key is good for 5 minutes longer among peers. A running node whose clock goes back to before its certificate's start is now taken out, where it served until a connection broke.
If the cluster cannot spare the node, it stays, and a member that restarts cannot reach it; the status says to renew first. No format or message changed.

**Tests.** `known-issues/ended-certificate-drops-sound-member.py` now holds, unchanged. `StandAsideTest`, `WithdrawalTest`, and `SecretsFolderTest`'s `aClockBeforeTheCertificatesStartIsNamed` and `peersAcceptAnEndedCertificateOnlyBrieflyAndOnlyFromTheirAuthority`.

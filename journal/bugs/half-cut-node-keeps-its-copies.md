# A node that reached only one member kept its copies

**Found by** an independent test of [the hand-over](leader-drops-sound-member.md), with five nodes and firewall rules.

**How it showed.** The lead went to the one member that the node reached. The node served nothing, but the status showed it `up`, with healthy copies.
It was given more copies, which it could not fetch, so the drain of a sound node never ended.

**Cause, fix and cost.** The same as for [a member that could never vote](voteless-member-never-replaced.md): without a majority it now withholds its heartbeats, and is given up.
The lead still moves once. A node that reaches two members stays up, even if it reaches no other node.

**Test.** `DeafLeaderTest.aNodeThatReachesOnlyOneVoterIsGivenUp`.

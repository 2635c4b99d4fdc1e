# A restored founder answered alone

**Found by** an independent test of the stated limits, on real nodes.

**How it showed.** An image from before the growth counted 100 readings of 400, and acknowledged writes that the cluster never got. Once it was forgotten, nothing stopped it.

**Cause.** A sole voter with no seeds served at once, and nobody calls a forgotten node.

**Fix.** The ledger keeps the address at which the founder grew, and each voter asks who is there twice a second, and tells a stray process of its cluster what it has seen. A sole voter with no voucher listens for 5 s before it writes an entry. A cluster that starts at new addresses forgets that one. The question bypasses `NameHolders`, so another cluster at that address does not take the caller for a peer.

**What lost.** A new message for the call: an independent test showed that an image with 0.5.0 on it ignores that. By reading: never forgetting the founder would hold back every feature level, and an ordinary invitation would keep an empty node there from founding.

**Cost.** 5 s for a lone start after a reboot, two messages a second from each voter, and a stored field at level 2.

**What is left.** With no voter in reach, or at another address, it sees just what a true lone node sees. A founder that 0.5.0 had already forgotten is not called. An image that runs 0.5.0 does not listen, and acknowledged one write before the call stopped it.

**Test.** `GrowthTest.itAnswersNothingBeforeThatEitherThoughTheyHaveForgottenIt`, which fails without the fix. Both forms of the script hold. `norDoesItServeIfNoCallReachesIt` is expected to fail.

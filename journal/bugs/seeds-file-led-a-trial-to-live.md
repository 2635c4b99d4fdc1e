# Spare seeds led a trial to the live cluster

**Found by** an independent test of trials on copied folders. 0.4.0 passes.

**How it showed.** A node's seed moved, and a trial's founder got its former address. The node's copy, given only that address, dialled the live founder and asked for its name.

**Cause.** [`SpareSeeds`](moved-outsiders-never-found-the-members.md) kept a contact for good once it had been in the map, and took it as proof that the folder was no copy.

**Fix.** It keeps the node with the address, and forgets the address once the map shows that node elsewhere.

**What is left.** The address of a seed that has left is kept. Forgetting it too was tried, and failed `theirSeedHasLeftTheCluster`: after a restart of all, the members wait for good.
A node that has moved and a copy have the same folder and the same silent seed, so one of the two must fail. The manual says to take a drained node out of the seeds. `norOneThatIsGivenASeedThatHasLeft` is expected to fail.

**Cost.** A node whose only seed has moved is, after a move of its own, one of those that need a member as a seed. The file is now `spare-seeds`; no release had `seeds`.

**Tests.** `seeds-file-leads-trial-to-live`, and `MovedOutsidersTest.norDoesOneThatIsGivenTheAddressFromWhichItsSeedHasMoved`.

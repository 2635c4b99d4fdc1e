# One nearly full disk put most members into one zone

**Found by** an independent record of clients' requests under faults, as a lead. The simulation then showed it with one disk among four nodes.

**How it showed.** A zone's only member came down to its reserve, and lost its vote to a second node of another zone. Losing that zone's disks would have stopped the cluster until `recover`. The status did warn.

**Cause.** A full member that lacked some of the intake buffer counted as given up, which outranks zones. But its log goes on in the reserve.

**Fix.** Given three zones, it counts so only once another program has taken the reserve too. Until then it is replaced only by a node that leaves no zone a majority.

**Cost.** Such a member may keep its vote for longer.

**Tests.** `TwoFullDisksTest.aZonesOnlyMemberKeepsItsVoteThoughItsDiskIsNearlyFull`.

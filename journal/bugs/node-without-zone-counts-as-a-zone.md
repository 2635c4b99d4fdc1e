# A node that named no zone passed for one, with no warning

**Found by** an independent test of the operator's tools.

**How it showed.** One of a zone's three nodes was installed without `--zone`. All three became members of five, the status had no warning, and the zone's loss stopped the cluster.

**Cause.** The empty name counts as a zone like any other.

**Fix.** The promise about zones rests on a status that has no warning about them. Where some nodes name a zone, the status now names those that do not.

The cluster cannot know where such a node stands. Counting it as no zone lost by reading: a cluster that began without zones, and then got nodes in two others, is rightly in three today. It would then have two, and acknowledge writes in one.

**Cost.** Such a cluster has the warning until its first nodes are given their zone.

**Tests.** `FiveVotersTest.aNodeThatAloneNamesNoZoneIsNamed`.

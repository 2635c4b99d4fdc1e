# A cluster that was founded by mistake gave no warning

**Found by** an independent test on real nodes.

**How it showed.** Three founders were bootstrapped on empty folders, and a fourth node of their real cluster then started. Only that node warned. The new cluster's status and logs said nothing.

**Cause.** A node that has just started and is no member names its cluster only in `Whereabouts`, and `Sightings` dropped those of another cluster with no word.

**Fix.** It raises the same notice as every other such message. It still takes no cluster id from them.

**Cost.** None.

**Tests.** `second-cluster-does-not-warn` and `FoundingTest.thatClusterWarnsOfANodeThatIsNoFounder`.

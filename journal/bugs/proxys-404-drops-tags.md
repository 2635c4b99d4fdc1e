# A proxy's 404 dropped the tags

**Found by** an independent test of the Kafka ingest.

**How it showed.** Behind a proxy that did not pass `GET tags`, 1,000 trucks were stored with no class.

**Cause.** Any 404 meant that there were no tags.

**Fix.** Only the node's own words for a missing dataset do (`Declaration.of`). Any other 404 ends the command, and names the
path.

**Cost.** The commands need nodes of 0.5.0 or later.

**Tests.** `KeptTagsIT.aProxysNotFoundIsNotTakenForNoTags`, seen to fail without the fix.

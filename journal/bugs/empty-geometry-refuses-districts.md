# One empty geometry made the map refuse a file of districts

**Found by** an independent test of the map.

**How it showed.** A feature with `"coordinates": []` got the whole file refused by the node.

**Cause.** The page left out only the features whose geometry was null.

**Fix.** It leaves out empty ones too, and counts them in its note.

**Cost.** None.

**Test.** The page's test of refused files.

# The map's chart kept a deleted dataset's figures, and missed late rows

**Found by** an independent test of the map page.

**How it showed.** Under "Live", the chart showed 100 where the API had 20 after a deletion, or 60 after late rows, until the points
scrolled out.

**Cause.** The chart asked for its past once, and then only appended. Last week was kept for a whole range.

**Fix.** Both are asked for again with the first answer after 5 s, which covers a retention too. Two smaller faults of the page went with
it. Last week was shifted by one length for the whole chart, so it was an hour off on one side of a clock change; each point now has its
own. And a long edge was drawn straight on the Mercator map, though it is counted straight in degrees; it is now drawn in short steps,
in a file of districts too.

**Cost.** A tab that follows a region asks for two more series every 5 to 15 s.

**Test.** "a live chart follows late rows, and a dataset that starts again", "last week has the same time of day on both sides of a clock
change" and "a long edge is drawn where the nodes count it", in `web/check`.

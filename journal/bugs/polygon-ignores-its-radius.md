# A polygon ignored its radius

**Found by** an independent test of queries. 0.6.0 has it too.

**How it showed.** A polygon in a feature with a `radius` of 25 km counted nothing of a reading 700 m away. Its outline as a line counted it.

**Cause.** Only points and lines read the property.

**Fix.** A radius that nothing in its feature uses is refused, unless it is 0 or empty. The message says how to get a margin.

Adding the margin was the other way, and would be as wrong for other files: a buffer from a GIS, or a circle that a drawing tool has saved as a polygon, often keeps the `radius` that it already outlines. Where text has two meanings, Gridfold refuses it.

**Cost.** A program that gives all its features one radius must spare the polygons. The map did just that, and no longer does. At first it still passed on a file's own, which failed two of its tests. It draws just what is counted, so it now leaves that out too. In a `GeometryCollection` with points or lines, the radius is still only theirs.

**Test.** Two cases of `RegionQueryTest`'s refusals fail without the fix.

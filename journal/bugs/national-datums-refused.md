# Regions in national datums were refused

**Found by** an independent test of [the check of `crs`](inner-crs-ignored.md).

**How it showed.** A polygon in EPSG:4674 or 4283, as Brazil's and Australia's offices publish them, got 400. 0.4.0 had answered it, correctly to within two metres.

**Cause.** The check knew four codes.

**Fix.** `reference-systems.json` lists the codes for the node and the page. They are the geographic systems of the EPSG Dataset 11.022 that are in degrees from Greenwich on an ellipsoid of WGS 84's size, and
for which PROJ has a transformation to WGS 84 that is accurate to 3 m and moves the middle of their area by 3 m at most. NAD83 and China's CGCS2000 were added, which that rule misses.

**Cost.** Older datums, such as ED50 at about 100 m, stay refused.

**Tests.** `RegionQueryTest.aRegionInAnotherReferenceSystemIsRefused`, and the page's test of refused files.

# A crs inside a feature or a geometry was passed over

**Found by** an independent test of loading.

**How it showed.** A point in EPSG:4803, with the `crs` in its geometry as PostGIS writes it, was stored 800 km off. A query's regions
ignored a `crs` anywhere.

**Cause.** Only the outer object of a write was looked at.

**Fix.** `ReferenceSystem` is the one check, for every level of a write, on the quick path too, and for regions. A feature in another system
is a bad row. Writes now take EPSG:4258 and 4269, as the map page and regions did. The page also checks each feature of a file of districts.

**Cost.** Features that each carry a `crs` are read by the general path.

**Test.** `GeoJsonInputTest.aFeatureOrGeometryInAnotherReferenceSystemIsABadRow`,
`RegionQueryTest.aRegionInAnotherReferenceSystemIsRefused`, and the page's test of refused files.

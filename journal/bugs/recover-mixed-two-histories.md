# `recover` mixed the datasets of two histories

**Found by** an independent test of lone founders on old folders. The segment's check was found by reading.

**How it showed.** Datasets of 10 and 7 readings came back as one of 17. And a sound segment from elsewhere, under a name in the manifest, was saved as the tile's own with no word.

**Cause.** [Two histories](second-histories-of-a-lone-founder.md) had given both datasets one id, and `Salvage` applied the names of the newest folder to all. A segment was checked only by its own blocks' checksums.

**Fix.** `Salvage` groups the folders by their `history` files, and for folders of 0.4.0 by whether they give an id two names. `HistorySalvage` reads each group as before, and the datasets are joined by name.
A segment that fails the manifest's checksum, and has another size or outline, is left out and named. The checksum alone would also drop every segment with one flipped bit.

**Cost.** With two histories, `recover` exits with 1, and saves what either had deleted.

**Tests.** `recover-mixes-two-histories`, `TwoHistoriesTest.aSalvageKeepsTheirDatasetsApart` and `DamagedSegmentTest.aSoundSegmentThatIsNotTheManifestsIsLeftOut`.

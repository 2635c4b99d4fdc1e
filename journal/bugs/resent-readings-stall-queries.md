# Sending fixed sensors' readings again stalled their dataset

**Found by** an independent test of the store.

**How it showed.** After 80,000 repeats of four fixed sensors, every query of the dataset was refused for over 30 s, through restarts.

**Cause.** In a joined slab, a row names its sensor's previous row. To compare one repeat, `SensorReader.trace` followed that chain through up to 16,383 rows, decoding about 64 for each, and kept nothing.

**Fix.** Once tracing in a block has decoded as many rows as unpacking would, the reader unpacks it, and keeps it for the next rows. `Repeats` takes its suspects by cell and then time, in place of by bin, so each block is unpacked once for a batch.
The files are unchanged, so those of 0.5.0 gain too. Writing a plain code every so many rows would not have helped them.

**Cost.** None was measured. A lone repeat still decodes up to two blocks' worth of rows.

**Test.** `UsualSizesTest.readingsThatAreSentAgainDecodeFewOthersEach` counts the decoded rows.

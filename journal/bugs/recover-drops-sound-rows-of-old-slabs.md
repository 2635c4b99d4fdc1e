# `recover` dropped a whole slab of 0.5.1 for one bit

**Found by** an independent test of upgrades.

**How it showed.** One flipped bit cost 166,990 readings, where 0.5.1 lost 1,972.

**Cause.** `OldSensors` converted a cell's codes at once, from every bin's table and every block. Each read also went through the file's first and last tables.

**Fix.** It converts bin by bin and block by block, and marks the codes of a damaged one as unknown. Only a read of those fails. Codes are found by leaf and rank, between the first and the last sound table. Serving and salvaging share this code.

Ten places in a slab of 0.5.1 now cost 0 to 17,324 readings. At the worst, which is a block of 16,384 codes, 0.5.1 itself loses 17,531. With each page of the three test files damaged in turn, a row is lost for 8, 10 and 85 pages, where it was 22, 51 and 142.

**Cost.** One more fill of the cell's array for each conversion.

**Test.** `SlabFormatTest.aDamagedPageCostsOnlyTheRowsThatNeedIt`.

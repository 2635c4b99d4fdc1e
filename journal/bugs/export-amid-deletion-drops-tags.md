# An export amid a deletion lost its tags

**Found by** an independent test of the commands.

**How it showed.** JSON and Parquet had no tags, with status 0.

**Cause.** The tags were asked for after the export had begun, and never compared with its header.

**Fix.** The export's own header says which tags its cut has. If the dataset no longer declares one, the export fails and leaves
no file. Sending the declaration in a header was rejected: it may take 8 kB, which is more than nginx allows by default.

**Cost.** Such an export fails, though one to CSV succeeds.

**Tests.** `KeptTagsIT.anExportWhoseDatasetIsDeletedAsItBeginsLeavesNoBareFile`, seen to fail without the fix.

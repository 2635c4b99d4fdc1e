# A sound group of 0.5.0 was refused after the upgrade

**Found by** an independent test of the fixes of the Kafka ingest.

**How it showed.** A group had started at the latest offset, and had since read one bad record. After the upgrade its ingest said that the dataset had been deleted, and exited with 1. No release has it.

**Cause.** [The search for a group's last records](older-group-fills-remade-dataset-in-part.md) took 20 from each partition, though the group may have started after them, by `auto.offset.reset` or by hand.

**Fix.** An offset proves only that the group has got past the record just before it. So a group is refused only if such a record has a reading. The other 19 can still clear it.

**Cost.** A remade dataset with other readings goes unnoticed if every partition's offset follows a bad record or a transaction's end. The README's row says so.

**Test.** `KafkaDatasetsIT.anOlderGroupIsNotJudgedByRecordsFromBeforeItsStart`, seen to fail without the fix.

# An imported export lost its tags

**Found by** an independent test of the stated limits.

**How it showed.** An export went into a new dataset with status 0 and no tags, which no later import could add.

**Cause.** Undeclared columns were dropped, even where they could only be tags.

**Fix.** `TagCheck` refuses an export with undeclared tags, and looks at all files before any is stored. It knows an export by its
seal, its Parquet footer or its checksum attribute. A node refuses a posted export too, but only one that names its last row: the
opening rows alone would refuse one request of a feed in 22 million by chance. An export that is joined to a sealed one is refused
when it is reached, before any of its own rows is sent. `--drop-tags` loads without them.

**Cost.** Text that is tiny and has no checksum, or was sorted anew, has the bytes of an ordinary file with unused columns, which
must load. `import` then only names the columns. A Kafka record that holds an export is not checked.

**Tests.** `KeptTagsIT.anExportIsRefusedUntilItsTagsAreDeclared` and `soIsOneThatIsPipedPostedOrTiny`, seen to fail without the
fix.

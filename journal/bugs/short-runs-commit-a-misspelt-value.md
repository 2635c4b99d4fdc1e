# Short runs committed past a misspelt value

**Found by** an independent test of the ingest's fixes. 0.6.0 has it too.

**How it showed.** An ingest ran from a timer, with 90 records each time. After a name was misspelt, each run committed and exited with 0, and that dataset's readings were gone.

**Cause.** Under 100 records did not hold up a group that had worked. That was meant for the offsets of 0.6.0, which remember no names.

**Fix.** If any offset of the group remembers names, a name in doubt is new, and holds the commits from the first record. Dropping the allowance would be simpler, but would fail the first runs of an upgraded timer whose value is rare.

**A second fix.** A group that remembered no names kept the allowance: one of 0.6.0, or one that had only run under `fail`. It is now gone, and runs under `fail` remember their names. After an upgrade, a timer whose value is rare stores its readings, but exits with 1 until the first value comes.

**Test.** `KafkaMissingValuesIT.aShortRunDoesNotCommitPastAChangedName`, `aShortRunCommitsNothingUnderAMisspeltName` and `aNameThatWorkedUnderFailNeedsNoValueUnderSkip`.

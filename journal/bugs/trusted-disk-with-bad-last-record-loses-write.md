# With `trust-disks`, one flipped bit lost an acknowledged write

**Found by** an independent test of the operator's tools. [The option's entry](../trusted-disks.md) knew of it.

**How it showed.** One member lagged, the power failed, and a second stayed away. A bit was flipped in the third's last record. The two counted 50 of 60 readings, for good.

**Cause.** A bad last record passed for a torn write.

**Fix.** With the option, a member keeps `ledger/reach`, as a sole voter does. It now has the log's length too, since the last record may be a vote. A bad tail is torn only if that file ends just before it, and a log that is shorter than it says has lost records.
Such a log is marked `doubted` in its own first record, and does not do without the silent until it has caught up. That replaces counting a damaged log as blank. [The options](../an-operators-word.md#a-torn-write) are in the journal.

**Cost.** With the option, each sync of the ledger's log takes two. Lone writes on three real nodes had medians of 12.2, 14.4 and 13.1 ms with it, and 13.7, 12.1 and 12.3 without, alternately on a busy machine. A disk with slow syncs will show more. Without the option it costs nothing.
The mark is a new stored field, which is there only while it is set.

**Tests.** `KnownOutagesTest.aDamagedLastRecordDoesNotPassForATornOne`, in which a torn write must still serve, and `writesThatAPowerCutTearsDoNotMakeTrustedDisksWait`.

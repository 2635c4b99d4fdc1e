# Leads after the first fixes of 0.5.1

Nine independent tests ran: three on 0.5.0, and six on the fixes. Their finds are in [bugs](bugs). Nine records of 0.5.0 under about 105 faults, with real loss of unsynced writes, showed no new bug in the core.
On the fixes, loaded upgrades of three and seven nodes held, as did 34 power cuts and a record of four nodes. All shared busy cores, so no speed was judged.

These leads come from reading, unless they say otherwise. None has a test.

## The ledger and upgrades

- The others have been [looked at](bugs/leads-of-the-ledger.md).
- After over 500 changes of leader, `Moment.leadsTo` takes the cluster for another.

## Copies and losses

- Losses, acceptances and full zones have not run amid an upgrade.

## Memory

- A replica with no room holds no pin, and cannot take an export over.
- Each stage of a write can still hold one outsize copy.

## Backups

- If a restore cannot fetch the cluster's catalog, it says so and leaves no note anywhere.
- `restore --merge` of 0.5.0 does not end a restore that the new command began.

## Input

- `ExportSources` asks other datasets, so one that gives 503 may hold up the import of text that looks like its export.
- Seen once: `tag.heading=gps.bearing` for the flat key `gps_bearing` stores null.

## Tags

- A record flagged 28 exports for a null tag. The one write that was traced had timed out at a paused node, and may have counted just before the tag was declared. That has since been staged with 8,588 writes. Only ten that overlapped the declaration lost their tag, as the guarantees allow.

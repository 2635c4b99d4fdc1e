# Long exports of one sensor, or one instant, broke off

**Found by** an independent test of questions and by a record, in five ways.

| script | trigger | in 0.5.0 |
| --- | --- | --- |
| `spill-breaks-a-sensors-export` | a slow export of a sensor with over 524,000 readings, beside a load | yes |
| `sensors-export-breaks-with-its-replica` | the same, with a feeding replica killed | yes |
| `sensors-exports-end-node` | twelve such exports held 200 MB of hashes, and ended a node of 512m in one run of six | yes |
| `slow-exports-of-one-instant-break` | 14 slow exports of 900,000 rows at one point and instant | no |
| `slow-sensor-exports-break-others` | 20 slow exports of one sensor kept all other exports out | no |

**Cause.** A gateway remembers a section's rows, so that it can begin again, and these sections had more than it remembers. [An earlier fix](other-exports-break-a-sensors-export.md) spared a sensor's cursors, which then used up the room.

**Fix.** Any export can begin again, so the exemption is gone.

- A replica counts a sensor's rows in a large section before it gives any, and goes on in small sections if they are too many. Up to a page of them is kept, so a rare sensor is still read once.
- One point and instant is given in 16 passes, by hash (`tile.Crowd`). The gateway remembers only the last pass.

**Cost.** A sensor with more than a page in a section is read twice, and such a point 16 times. Neither was timed.

**A fault of the fix.** An independent test broke a sensor's export amid an upgrade, since a new replica divided the section that an old one had begun. The count now waits for the feature level. That has no test in CI, which has no old nodes.

**What is left.** Over eight million rows at one point and instant. Such an export fails if its replica is lost late in a pass. More passes would only move the limit.
`SentRowsTest.nineMillionRowsOfOnePointAndInstantCanChangeReplica` is expected to fail. It tests the gateway's memory of rows alone, not a whole export.

**Tests.** `LongSectionsTest`, at the default sizes, and `SlowExportsTest.slowExportsOfOneSensorFinishAndKeepNoOtherOut`, which replaces the test of the exemption.

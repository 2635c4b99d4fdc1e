# Two sound calls of the Java client got 400

**Found by** independent tests of the clients, and of the manual.

| how it showed | cause | fix |
| --- | --- | --- |
| `reading.tag("route", 7)` suited no list of integers | The `int` became a `double`, and was sent as `7.0` | There is a form for whole numbers |
| `days(...).typicalDay(...)` got "a fold takes no window" | `days` sets a window | A fold drops it, and keeps the dates |

**Tests.** `GridfoldTest.aTagsNameMayBeANumber` and `aTypicalDayMayBeOfSomeDates`, seen to fail on 0.6.0.

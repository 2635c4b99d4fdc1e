# Clocks that are wrong alike

## The problem

When most members' clocks jumped ahead, a horizon caught up at twice the speed of time. So each second dropped one second too many, until a retention of 30 days was empty after 30 days.

## Why no rule ends it

The cluster was off for a month, or it rebooted and its clocks jumped by a month. The nodes read the same disks and the same clocks in both. The first history should drop a month of readings, and the second none.

## Options

| option | verdict |
| --- | --- |
| Twice the speed of time | Loses readings early, unless somebody reads the warning |
| Stop the horizon while it lags | Loses nothing, but the disks fill after any outage |
| The speed of time at any lag | Every restart and election would add to the lag for good |
| The speed of time if it lags by over an hour | Chosen. A reading then lives for its whole retention in true time, and the data's size stays level |

**What is left.** A jump of under an hour still drops readings up to that much early. After a longer outage, readings outlive their retention by the outage's length until the retention is set again, and the status says so.
Setting a retention trusts the clocks. `afterAJumpOfOverAnHourTheHorizonKeepsToTheTrueTime` is the test.

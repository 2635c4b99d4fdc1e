# A deletion yields to writes

## The problem

0.5.1 let a command that drops readings run for 5 s after the cut that it named, by the leader's two clocks. A frozen machine stops both, so a deletion that had failed could run a day later and take the readings since (`FrozenLeaderTest`).
With and without the frozen day, a lone node gets the same bytes at the same times, so no rule that rests on a clock can tell. [The bug's record](bugs/failed-delete-takes-later-readings.md) has two earlier prototypes.

## The rule

It runs only if its dataset has not been written since its cut. Otherwise its entry voids it, it gets 409, and the gateways hold that dataset's writes for up to 2 s, so that a resend finds a cut with no later write.
Only progress rests on that timer. `RecentCuts`, the second kind of message, and the 503 after a stall are gone.

| option | verdict |
| --- | --- |
| 5 s by the leader's clocks | Loses readings at a frozen leader |
| Stop all cuts until the resend | Built for 0.5.1. Another dataset's writes took up to 1,021 ms, and a client that needed 1.5 s never got through |
| Drop only the rows up to the named cut | Needs no pause, but every tile would have to drop rows by their cut, and a deletion under a feed would leave a dataset behind |
| Pause that dataset alone | Chosen. 0.5.1 turned it down because it changes what `curl` must do, and because a client that gives up stops that feed for the whole pause. Both are still so, but neither loses a reading |

## Figures

| run | requests | slowest write to that dataset | to another |
| --- | --- | --- | --- |
| the prototype, simulated, a client that needs 0.1 s | 3 | 237 ms | 25 ms |
| the same, 1.5 s | 3 | 3,058 ms | 25 ms |
| the prototype on three real nodes under a feed, five commands | all ran | 118 ms | |
| as built, on three real nodes and four shared cores, under 12 writers and 200,000 readings a second: the manual's loop three times, from cut 0 | 3, 3 and 4 | 90 ms. Each deletion gave the 12 writers one 503 | |

`underAFeedItTakesAFewRequestsAndNoWriteFails` holds the count. The second 409 comes from writes that were under way when the pause began.
The prototype polled each held write every 20 ms, and paused by the command's name, which for `accept-loss` is no dataset's. `PausedWrites` lets them go at the cut that runs the command, and goes by the tiles.

## A command in doubt

The rule has no clock, so an idle dataset's deletion could run hours late. It would take no later reading, but its sender may have changed their mind.
Any admin command voids it, yet none was safe to send blindly: `PUT` makes a deleted dataset again, and cancelling a drain may cancel a real one. So `POST /v1/commands/void` is a command that does nothing else.
A late copy of it is harmless, so the client may send it to any node, for 8 s. If that fails too, the call has status 0 and says that it is in doubt. The commands no longer sleep for 6 s.

## A `PUT` with another retention

`PUT ?retention=30d` got 200 on a dataset that kept 5 s, and all ten readings of a test then expired. Setting the retention there could drop another client's readings, so it gets 409.
The leader checks it too, so a write that makes the dataset first cannot slip between. The code is `conflict`, since clients send an `outdated` request again at once.

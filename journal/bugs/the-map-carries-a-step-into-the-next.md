# The map carried one step into the next

**Found by** an independent trial of the page in Chromium, as a new user.

| how it showed | cause | fix |
| --- | --- | --- |
| A box with no readings had a chart dated years ahead | The chart began at its first value, or else at its end, and uPlot widens a single time by years | With no value it shows the whole span, and a single time gets a minute |
| Enter made a triangle of three corners and a sketched fourth | The middle served only as a point that was lacking | It also serves if the sketch reaches there |
| A closed box left its class on the next file's districts | The filter outlived the last region | It ends with the last shape or file |
| After a width of -5, the next corridor was asked for ever | Drawing read the field's text | It reads the last width that was in force |
| Back after a second file asked for the first | The tab kept one file | It keeps all until a reload |
| "Not fresh since" moved back | It followed whichever part had failed first in a list | It is set once, when the trouble begins |
| A reload lost "Highest first" | It was not in the link | It is |

**Tests.** `web/src/test/slips.js` has five, and `districts.js` has Back, where it had asserted the old message. They were seen to fail on 0.6.0. The time of an outage has no test.

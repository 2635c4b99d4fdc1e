# A map that does not mislead

A review of 0.5.1 used the page as a new user would. Its figures equalled the API's, but it found ten faults. Five showed a right figure under a wrong label, or hid one.
Each fix has a browser test, and all 20 of those tests fail on the old page.

## Features that overlap

The two ways of a road are two features on one line. They were drawn in the file's order, so a free way at 109 km/h covered a jam at 12. So did a way with no readings, and the white of the chosen feature.

| option | result |
| --- | --- |
| draw the ways side by side | Not built. It needs offset lines, which Leaflet lacks. It does nothing for points, areas, cars beside trucks, or lines that share only a part |
| draw all in the order of their colours | Hides no jam. But a file with a city and its wards would show the city's colour over every ward that is faster than the mean, and no click would reach those |
| areas by size, then lines and points; equals by colour | Chosen. A smaller area cannot cover a larger one by itself, and lines cover little |

The tooltip tells of every feature with the same corners, so the free way can still be read. The chosen feature gets a white rim under the lines, and keeps its colour.

## A maximum of 4 and a median of 62

Sensors take a scan, so the panel asked for them every 5 s, and for the other figures every second. 0.5.1 hid the sensors when they outnumbered the readings. That detector missed every other disagreement.

| option | result |
| --- | --- |
| also compare the median with the minimum and maximum | One more detector. A median that is old and still plausible passes |
| ask for sensors every second | Five times the scanning, up to two million readings a second for each open page |
| one answer for all figures, and a rest in proportion to its readings | Chosen. It scans 400,000 readings a second at most, as before. The price: a tagged region of over 400,000 readings renews its count every 1 to 5 s, and not every second |

The same change showed why sensors came 10 s late: the first question went out before the page knew that the dataset has tags. The panel now asks again when the tags change.

## Complaints

A complaint was an event, which any later change wiped out, while the refused text stayed in its field. It is now worked out from the fields whenever they change, in one place for the time,
the values, the scale and a corridor's width. Looking for the whole kind found two more: a half-typed time or number reads as empty, and so had lifted that bound; and a link's `from=now-5m` showed as an empty field.

## The rest

- The page turned a feature's `where` into text before it sent it, and dropped what was no text. It now sends what the file has, and the node judges.
- A past range was called Live, which meant only that its answer was fresh. **Find data** went from an empty range to another fixed one, and now tries the trailing times first.

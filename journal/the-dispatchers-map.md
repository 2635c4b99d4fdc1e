# The dispatcher's map

## Six tabs

A browser has six HTTP/1.1 connections to a host for all its tabs, and each live box held one with a `watch`. The sixth
left none for any heat map.

| option | result |
| --- | --- |
| close the watch of a hidden tab | six windows on a wall are all visible |
| one shared worker for all tabs | different regions still need different streams, and a body of districts cannot share one with a box |
| HTTP/2 | browsers speak it only over TLS, so not to `local` or `demo` |
| ask again after each answer | chosen. A watch runs the same query for each tick, and shares it only with an equal watch, which a drawn shape never has. The page lost its parser of events |

The price is that districts send their outlines each time. They are gzipped once, without their properties, and a large
file is asked about less often. Single runs in headless Chromium, beside the demo, on shared cores:

| file | size | one question | first colours | renewed every | longest freeze |
| --- | --- | --- | --- | --- | --- |
| 200 districts of 200 corners | 0.9 MB | 83 ms | 1.1 s | 4 s | 0.1 s |
| 200 of 2,400 corners | 10 MB | 690 ms | 5.3 s | 28 s | 1.5 s |
| 5,000 roads | 0.9 MB | 93 to 127 ms | 1.1 s | 4 s | 0.4 s |
| 50,000 roads | 9.5 MB | 912 ms | 7.5 s | 18 s | 2.9 s, once |

## Drawing

Leaflet-Geoman and Terra Draw were considered, not tried. The page needs a corridor with a width in metres, a way to draw from
the keyboard, and the shape in the URL, and those are most of its drawing code with or without a library. Leaflet's own paths
and draggable markers do the rest. Corners can be moved, but not inserted.

## A token's area

A piece is about 460 pixels wide, and a token may ask only for those wholly inside its area. A view of the whole area often
holds none, so such viewers share little until they zoom in. A finer level there would share more, but would be kept up for
them alone. The strips at the edge are grids of their own even cells, a little stretched: snapping them to the pieces' cells
would have hidden the readings in the last part of a cell.

## The chart

The average and the maximum had a scale each, so that the maximum did not flatten the average, and so the average was often
drawn above it. They now share one, and a click hides the maximum. Last week is one series that reaches a whole range ahead, so
a live chart asks for it once in ten minutes, not each second. At first the figures waited for it; a slow old disk would have
turned the whole page grey.

## Under faults

Six pages (two boxes, a circle, a polygon, a corridor and a dropped district) followed 20,000 readings a second, in requests
of 1,000, on three local nodes. One node was killed, a second paused for 12 s, and then the pages' own paused for 12 s. Each of
1,968 counts that were read off the screen held whole requests, and none fell. The pages stayed live through the kill, and turned red
4 to 6 s into each pause. The oldest acknowledged write that a page lacked while it said "Live" was 6.2 s old, which is the
districts' period and the grace. The box ended on the exact count.

## The additions, tried from outside

Polygons that cross themselves, holes, unions, circles, corridors and value filters agreed with an independent brute force
through HTTP, `query`, `export` and the Java client, on a lattice that puts many readings on edges. So did local days, and the
JavaScript clients for InfluxDB 1 and 2 wrote in every precision. A tag that ends in a backslash is refused, since line protocol
cannot spell one. A region's `crs` is ignored by the node, which refuses projected corners as latitudes past 90; the page names the cause.

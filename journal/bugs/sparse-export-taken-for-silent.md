# An export that finds nothing for a minute is given up (open)

**Found by** reading `Download`, and then a trial on real nodes.

**How it showed.** An export of the one fast reading among 250 tiles, through a node with slow links, exited with 1 after 66 s: "no data for 60 s". All nodes were sound.
It never looks whole. A backup cannot meet this, since it sends a frame for each page, even an empty one.

**Cause.** Tiles are scanned one after another, a tile with no match adds no bytes, and the client takes 60 s of silence for a paused node.

**Why it is open.**

| remedy | why not |
| --- | --- |
| empty lines as a sign of life | they change the documented text for other programs, and a part would then end in a line end, as only a whole export may |
| waiting for as long as `/healthz` answers | it would wait for ever on a connection that was lost without a reset, and behind a proxy another node may answer |
| a filler that only Gridfold's client asks for, and strips | sound, but a new protocol, for a failure that is loud and that a shorter span of time avoids |

**Test.** The script `sparse-export-taken-for-silent`.

# On a slow uplink, import timed out its own requests for ever

**Found by** an independent test of the clients.

**How it showed.** At 1.6 Mbit/s, eight requests of 630 kB needed 25 seconds together. All were given up after 15 and sent again, so none was ever acknowledged.

**Cause.** `Round` gave an attempt 15 seconds in all. Every command and every call of the Java client goes through it, so `restore`, `ingest kafka` and large replies had the same fault.

**Fix.** The 15 seconds count from the last part of a body that was sent or received (`Traffic`). That alone is not enough, since a socket or a proxy may take a whole request at once, and Java's
HTTP client can neither see nor limit that buffer. So an attempt also goes on while its node answers `/healthz`, for as long as its body may need (`Uplink`): at a sixteenth of the last answered request's
speed, or at the 4 KiB/s below which the node itself ends it.

A full uplink also delays the probe by which a write decides to ask a second node, and that copy would fill the link further. It is now sent only if another node answers first.

**Cost.** A client's first large request, and one after a time-out, waits longer for a fault: 30 seconds for a paused node that is the only one listed, and up to 165 for 630 kB on a connection
that is lost while its node lives. Eight requests still need 32 KiB/s.

**Test.** `SlowLinkTest`.

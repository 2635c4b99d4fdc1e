# A folder of Protobuf files lost its tag

**Found by** an independent test of the clients and connectors.

**How it showed.** Files below `class=bus` and `class=tram` were stored with a null class.

**Cause.** Protobuf got the import's options, and not those of its file. It also set `drop_tags`, which turned folders' tags off.

**Fix.** Each file is checked and read with its folders, as in the other formats, and `drop_tags` leaves a folder's tag alone.

**Cost.** None.

**Test.** `EveryWayInIT` fails without the fix.

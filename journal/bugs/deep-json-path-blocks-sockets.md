# One write of 128 KB held a socket loop for eight seconds

**Found by** an independent test of the limits.

**How it showed.** It had 11,000 members `"unit": "N"` inside 30 keys of 250 bytes. Other connections of that loop stood still.

**Cause.** Each such member built its whole path, and ran two patterns over it.

**Fix.** Each enclosing key is judged once, on the way down. Any parse leaves the loop after 10 ms of CPU.

**Cost.** Keys above a row no longer tie its letters to a coordinate. They did so only from an array's second row on.

**Test.** `BoundedWorkTest` has that shape, and `BodyParserTest` the move. In the script, others' longest answer fell from over 5 s to 126 ms.

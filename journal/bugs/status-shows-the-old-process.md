# The manual's repair in turn could take a second disk

**Found by** an independent test of the operator's tools, with a script that followed the manual.

**How it showed.** It stopped a node, started it on an empty folder, and at once waited for the status to show it `up` with no warning. The status did, so the script emptied the next node too.

**Cause.** For about 1.5 s the status rests on the old process's last heartbeat. No leader can know sooner that a process was killed. The guarantees count a disk fault until the node is ready *and* the status is clean, and the manual's step had left out the first.

**Fix.** The step now waits for `/readyz` first. The product is unchanged, so there is no new test.

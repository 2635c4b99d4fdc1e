# A file that was lost during a start stopped the node

**How it showed.** Seed 775 of the simulation, at ed4fa299. A node had listed its intake buffer, and waited three seconds to register. One of those files was deleted meanwhile. The start then set the buffer aside, failed to rename that file, and ended. Nothing was lost, and the next start would have passed.

**Fix.** `SetAside` passes over a file that is gone. What it moves counts as missing anyway. With only that class changed, the seed passes.

**Test.** `SetAsideTest`.

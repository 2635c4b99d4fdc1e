# A fault in the warm-up's stand-in stopped the real node

**Found by** reading. It was then shown on a real node, by cutting the stand-in's segments short.

**Cause.** The stand-in is a lone node, so it stops when a file is damaged. Its tasks ran on loops and pools that end the process when a task fails.

**Fix.** `ScratchEnv` catches the first exception of any of its tasks, and runs no more of them. The warm-up then ends with a warning, and real work warms the node.
An `Error`, such as a full heap, still ends the process.

**Test.** `ScratchEnvTest.aTaskThatFailsStopsOnlyItsNode`.

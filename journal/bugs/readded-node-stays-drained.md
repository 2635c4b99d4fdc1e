# A new node under a drained node's name stayed drained

**Found by** an independent test of the operator's tools.

**How it showed.** It was ready, the status called it `drained`, and it took no work until `drain --cancel`.

**Cause.** A drain belongs to the name, until that has been silent for long enough to be forgotten.

**Not changed.** Ending the drain at a start on an empty folder looks right, but a lost disk is a fault that a drain must bear, and looks the same. A node that
its unit restarts after its folder was deleted would also take copies again, just before its machine is switched off. The manual now gives the rule and the command.

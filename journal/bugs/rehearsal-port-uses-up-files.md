# Strangers used up a node's files through the rehearsal's port

**Found by** an independent test of the fixes of starting. The [rehearsal of requests](first-clients-wait-for-cold-code.md) brought it in, and no release has it.

**How it showed.** A node with a limit of 1,024 files restarted, and 4,000 slow uploads went to each of its two ports. It exited with "Too many open files" in 3 runs of 3.

**Cause.** The second listener had the limits of a real one, so each could take half of the files. Its closing also waited 6 s for strangers' requests.

**Fix.** It stops accepting at eight sockets, and closes them without waiting.

**Cost.** A local process that holds all eight can end the rehearsal early. The node then serves with colder code.

**Test.** `RehearsalListenerTest`, seen to fail without the fix, and the script `rehearsal-port-uses-up-files`. Neither times the closing.

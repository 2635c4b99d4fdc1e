# The status and `--may-stop` overlooked an ended certificate

**Found by** an independent test of [standing aside](ended-certificate-drops-sound-member.md), and by reading.

**How it showed.** The status showed such a node as down, and no longer said why. While it was still up, `--may-stop` allowed another to restart, which then could not reach it.

**Cause.** Warnings travel in heartbeats, which a node that stands aside withholds. `StopCheck` did not read them.

**Fix.** Such a node sends the leader its warnings alone, which count as no sign of life. Keeping the last heartbeat's would not outlive the leader, and would outlive the node. `StopCheck` takes another node's invalid certificate for a fault.

**Cost.** One new message, `Aside`, at feature level 2.

**Tests.** `StandAsideTest.theStatusSaysWhyItIsDownAlsoUnderANewLeader` and `MayStopTest.norWhileAnothersCertificateHasEnded` each fail with their fix taken out.

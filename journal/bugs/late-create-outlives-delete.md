# A late creation outlived a deletion that got 404

**Found by** an independent test of late requests, with one member's messages 7 s late.

**How it showed.** A creation got 503, a deletion then got 404, and the empty dataset appeared afterwards.

**Cause.** A command is void once any other has run after its sender's cut. But one that the map refused was answered by its gateway alone, and left no entry.

**Fix.** A gateway refuses a command only after an entry has run one since it began. Meanwhile it sends one that changes nothing: it cancels the drain of a node that has none.

| option | why not |
| --- | --- |
| The leader writes an entry for a command that it refuses | Simpler, but a leader of 0.4.0 does not, so every 404 would be a 503 during an upgrade |
| The same, and the gateway gives up waiting after a second | A slow link would bring the bug back |

At first the stand-in was sent once more when its entry arrived, so the same client's next command got 409. `noEntryOfARefusedCommandComesAfterItsReply` holds that.

A creation that a write needs is still refused with no entry, or a feed to the 1,001st dataset would outdate every other client's commands.

**Cost.** A refused command takes a commit, needs a leader, and raises the admin cut. A drain of that one node at the very same moment may get 503.

**Test.** `AdminCommandsTest.aRefusedCreationDoesNotLandAfterACommandThatGot404`, which replaces the script `late-create-outlives-delete`.

# A longer retention dropped readings when it was sent again

**Found by** reading, in an independent test of the cluster's fixes, and staged in the simulation.

**How it showed.** All clocks had jumped a year ahead. A longer retention dropped nothing, as promised, but its resend dropped every reading.

**Cause.** Setting the same retention again is the operator's word that the clocks are right. After a lost reply, the command's own resend looked just like that.

**Fix.** The commands and the Java client say at which admin cut they decided. If a command has named the dataset since, and the retention is already as asked, the node answers without running it.

**Cost.** A deliberate repeat that another command overtakes does not move the horizon. The status then still asks for it. A client with no `Gridfold-Meant-At` cannot be told from the operator.

**Test.** `RetentionTest.norDoesItWhenItIsSentAgainAfterALostReply`.

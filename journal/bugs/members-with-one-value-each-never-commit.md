# Members that each met one value of a list never committed

**Found by** an independent test of the fixes of input, against 0.6.0. It was never released.

**How it showed.** One partition had only reports of `speed`, and the other only those of `soc`. Two members stored all, but neither committed, and both blamed `--value`.

**Cause.** The proof in the offsets was for the whole list, and travelled only with a commit, which each member made only once it had seen every name.

**Fix.** Each name has its own digest. A member that still waits commits its offsets where they stand, with the names that it has seen. Under `--exit-at-end` it waits 20 seconds for the others' before it fails.

**Cost.** The first commit of such a group comes up to 10 seconds late.

**Test.** `KafkaMissingValuesIT.membersThatEachMeetOneValueTellEachOther`.

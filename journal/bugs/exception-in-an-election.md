# A member went on after an exception in an election

**Found by** reading MicroRaft.

**How it showed.** With an error staged in the last step of the pre-vote or the election task, the member logged it and went on. After the second it was a candidate with no time-out.

**Cause.** `RaftTasks` calls the body of each task that reaches the executor. But MicroRaft runs these two from within other tasks, through a final method that only logs exceptions.

**Fix.** `consensus.Ballots`. Each of the two ends by setting its time-out, which the executor sees. After every task, a new pre-vote or a new vote for itself without one stops the node, as any other bug does.

| option | why not |
| --- | --- |
| Override the calls | `RaftNodeImpl` is final, and the tasks are made with `new` |
| Catch the log line | The logger is a static field, and each program has another back end |

An exception before the first change leaves nothing half done, and the next heartbeat tries again. One between the raised term and the vote leaves a follower in a stored term, which is a legal state.

**Cost.** A few comparisons after each task.

**Test.** `FailedElectionTest`.

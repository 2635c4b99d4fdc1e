# Two running nodes of three that must wait

**Found by** reading, and seen in `chaos` as `early-restart`. All three cases are open, with tests in `KnownOutagesTest` that are expected to fail. None can be fixed without
giving up a right answer under one old disk. The members are A, B and X.

## A restart while a member is away

X stops, and B restarts before X is dropped. A has run all along. Compare:

1. That is all that happened.
2. A was cut off for a while. B and X acknowledged a write, as they must when one machine is at fault. X then stopped, and B came back with its disk of before.

A hears the same silences, B's disk is the same, and so is every message between the two. Serving in the first means answering without the write in the second, which has only one disk at fault.
Only X knows which it was.

**Tried.** A starting member went on after 2.4 s with one answer of two, and ended its probation after a time too. `aMemberMayRestartWhileAnotherIsAway` and `aMemberMayDieJustAfterAnotherHasRestarted` passed.
`butNotIfItsDiskMayLackWhatItWroteWithTheAbsentOne`, which stages the second history, then got an answer. That test stays.

| other option | why not |
| --- | --- |
| A vouches, since it led all along | It believes that in the second history too, until it steps down, which it does in both |
| A vouches if B was silent for less than an election takes | That rests on clocks, and a real restart takes longer |
| Drop X at once | The window shrinks but stays. Every short absence would make a pair, with the outage below |
| A stopping B tells A where its log ends | Sound, but only for SIGTERM, and it is a new protocol. Not built |
| A mark outside B's folder, which a rollback would miss | A rolled-back machine has an old mark too |

## A death just after a restart

If X dies before it has answered B, this is the case above. If it dies after that and before it knows of B's registration, Raft goes on but rounds do not: X might be serving with an earlier process of B.
That part could be cut off, if X promised with its answer to count no earlier process. It would take new messages in every round, for the last fraction of a window that begins when B stops. Not built.

The same holds for a restart between Raft's drop of X and the rounds' last step. The status shows the pair only after both.

One form did have a fix: [a learner that could never vote](pair-invites-a-node-it-cannot-use.md) kept the window open for as long as its link was down.

## A dropped member that returns while one of the pair is lost

The pair is A and B. B is lost, and X returns. Suppose that A and X could go on. Compare, as B sees them:

1. A is away for a while, and returns. X is still gone. The pair is promised to serve, even if A's disk is old.
2. B is cut off, and A takes it for lost. X returns, and A and X acknowledge a write. X stops, and A comes back with its disk of before.

They are the same to A and B, so the pair would answer without the write. Letting X stand in therefore means that a restart must wait for X, which is the ledger of three, and the outage that [the pair](../a-ledger-of-two.md) was made to end.
One of the two outages must stay. This one ends when the lost name is started on an empty folder, which loses nothing. `drop-voter` chooses between them.

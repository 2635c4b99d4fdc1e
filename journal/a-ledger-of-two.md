# A ledger of two

## The problem

Three machines are A, B and X, and X has been gone for an hour. A restarts. It cannot tell that its disk is not old, so
it waits for B and X, and the cluster is down until an operator gives `--absent`. That option also gives up old-disk safety.

## Options

| option | verdict, by argument |
| --- | --- |
| Stop waiting for X after a time | Unsafe. A and X commit while B lags, X goes, A is rolled back, and A and B drop those entries |
| A waits only for B, if B says that it has led or followed ever since X left | Sound for votes, but it is a second kind of membership, kept in one process's memory. It does not outlive a restart of both, and rounds would need the same again |
| A witness on a fourth machine | The user has three |
| **Remove X from the voters, by Raft's own change of members** | Chosen. Consensus already had pairs, and the storms already ran them. No rule of safety changes |

`control.VoterChoice` asks for {A, B} when X has been silent for `drop-voter`, no node could replace it, and every stream and
tile is whole on two machines that are up. The voters of the fresh-cut rounds follow in their usual two steps. When X or a
new machine is up, the same policy adds it as a learner and promotes it.

The timer is not `give-up`, which operators raise to spare a copy. It is 20 s, which is longer than a restart's silence and leaves
most of the minute for the other conditions. At first each new leader counted from zero. But a slow leader hands over, and with X
gone both may be slow, so the count could start again for ever. Now every node counts (`control.DownVoters`).

## Why it is safe

The timer only decides when to propose a change that is safe at any time. Attack these five claims.

1. **Raft.** The removal commits only on both A and B, and so does every later entry. A starting member asks the electors of
   the newest committed group that it or any answerer knows. A, with a disk of any age, names B among them, because B is in every
   group since A's disk, or else [a former member says so](groups-that-are-over.md). If B knows that the removal is
   committed, B is the only other elector, and holds all that A ever confirmed and every term that A led. If B does not, A waits
   for X as before.
2. **X cannot come back into a majority of the old three.** B has the removal, and refuses X's shorter log. So does A, unless it has
   lost it; and then it has restarted, and casts no vote before B has answered and told it. If X restarts, it waits for both.
3. **Rounds.** The rounds' voters become {A, B} only after a round has shown that both know the joint entry. So X, which may
   still believe in the old three, hears from either a cut that it must learn before it may count the reply. A restarted A
   answers no round until it is registered, which gives it every cut.
4. **Two processes of A.** The new one counts in Raft once B has shut out the old one, and in rounds once B knows of its
   registration. The old one cannot do without B: it has the removal and the joint entry, or a still older one was shut out
   by X too, while X was a voter. If A restarts between Raft's change and the rounds' last step, Raft goes on, but rounds wait for X.
5. **Readings.** Nothing changes for streams and tiles. They keep X as a replica, a chunk still needs two machines, and the
   buffer is still trimmed only when two have a tile in files. A's registration closes its streams, so nothing is
   committed on the word of a disk that it may have lost. What A lacks it fetches, and missing never means empty.

So the condition on chunks and tiles is not needed for a right answer: without it, a query would get 503. It is needed for
the promise. Once the status shows a pair, either disk can be lost and everything is still served. The condition is read from
heartbeats, so it can be a moment old. But a chunk that X helped to acknowledge is 20 s old by then, and any later one is on
both, with [one exception](#an-attack-on-the-argument).

## What it costs

- **X's return no longer makes up for A's loss.** Before, a cut-off X and B were a majority as soon as they met. Now they wait for
  A, or for its name on an empty folder. That holds until X votes again, about a second after it is heard.
- So a restarted X is not ready until then. Otherwise a rolling restart that waits for `/readyz` would stop A too soon.
- A restart in the first 20 s still waits, and so does one while B is copying tiles. The status says so.
- With a fourth machine nothing changes: X is replaced at `give-up`.

## A side effect that we nearly missed

With several nodes to a machine, all of X's tiles move to the other two machines, and after ten minutes its nodes are forgotten.
The dead voter used to stay, and that alone kept the map on three machines. Without it the cluster would pass for one of
two machines, which may acknowledge on two nodes of one. So the last node of a third machine is now never forgotten.

## Runs

All were at dc321f8 or fefc465, on one busy machine.

| what | result |
| --- | --- |
| the steps drill: 2,076 trials on pairs, and 4,608 others | none failed. Losing the first machine paused writes for 445 ms at most |
| 20,000 storms that keep dropping a voter and taking it back, with 98,729 damaged disks | none failed |
| 2,100 seeds of the simulation, most with `drop-voter` at 1 s or less | none failed |
| eight planted bugs | all caught |
| `chaos --seed 1 --faults late-restart,early-restart`, five and six times | passed, with 20,147 exact answers. The pair was ready 3.6 to 5.5 s after each late restart. Nobody answered after an early one |
| `chaos --seed 2 --faults late-restart` with the default timers, 30,000 readings and 300 queries a second; four empty disks and an old one | passed, with 67,144 exact answers. The status showed the pair within 25 s of the loss, and both were ready 8 to 15 s after the restart |
| `bench --drill second-restart`: 400,000 readings and 2,000 queries a second, one node gone for a minute | the node that stayed up refused 516 queries while the other restarted. Writes failed until 12.2 s after the restart. No answer was wrong |

The test of readiness first kept only appends from the returning voter. A snapshot could then bring it level, so it voted and
was rightly ready. A planted bug that shifted the timing showed that, and the test now allows no snapshot.

## An attack on the argument

By reading `Guard`, `RollCall`, `Member`, `VoterChanges`, `Freshness`, `Round`, `Probation`, `RaftFence`, `VoterPolicy`, `Trimmer` and
`StreamWriter`. The reader wrote none of them.

| attempt | what stops it |
| --- | --- |
| X was only paused, and still leads the old three. A returns with a disk from before the drop, and B is cut off | A's copy and vote count for nothing until B answers. It then takes B's term, which is above X's |
| The same, and X's disk is old or empty too | Both wait for B. That holds even with two disks at fault |
| A's old log names three voters, and A stands with X's vote | It may not stand until its log reaches B's, and that has the removal |
| A and X commit X's promotion while B lags. A is rolled back to the pair, and asks only B | B has the entry that made X a learner, which needed both. A pair's learner is an elector, so A waits for X |
| The pair goes from {A, B} to {A, X}, and A is rolled back to the first | The same entry leads from B to X, which knows the newer group |
| A is emptied, and B restarts before A has caught up | One blank voter of two is no majority. Only B's log reaches the floor |
| Paused X, with an old view, asks a restarted A for a fresh cut | A is silent until it is registered. Its cut then lies past the change of voters, and X must learn that first |
| A is paused between Raft's change and the rounds' joint entry, and a second process takes its name. The first wakes and serves with X | The second is on probation until X knows of it, so no newer cut is confirmed. The first's answers are still fresh |
| Each of the two is replaced by a second process in turn, and both old ones wake | The old B knows of the new A's registration |
| The buffer was trimmed on the word of A and X, and B lacks the tile | `holds` compares with the trim, so X is not dropped. After that, a trim needs A and B |
| B holds a corrupt segment that no start has read, and A is emptied | Nothing. These are two disks at fault, but the status shows B as ready. The guarantees now name `unchecked_tiles` |
| X is cut off from the leader B alone, so it is dropped, but still hears A. B misses a chunk, and A's repeat goes to X | Nothing: a repeat also goes to a replica that is down. The chunk is acknowledged on A and X |

The last is the exception to "any later chunk is on both". It loses nothing, since X has the chunk. But if A is emptied and X
vanishes before B has fetched it, queries of its tiles get 503 until X returns. Not counting X would only refuse more writes, so it stayed,
[until 0.4.1](bugs/dropped-member-holds-second-copy.md).

**Verdict.** No order of the faults that are said to be survived loses an acknowledged reading or gives a stale answer.

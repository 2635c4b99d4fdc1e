# Swapping a voter of the ledger

## The problem

A replacement went from three voters to two to three. An outside check drained a member and killed the
leader 6 ms after it had logged the pair. Nothing was written until that node returned, although three
machines were healthy. The nodes still said that they were ready, and blamed the rate.

## Options

L and K stay, X leaves and N comes.

| option | verdict |
| --- | --- |
| Four voters, as MicroRaft counts them | It commits on any two of four. {L, X} can commit while {K, N} later elects. Unsafe |
| A true majority of four | Safe, but X and N often share a machine: on three machines they must. Losing it leaves two of four. So does one crash of N while a dead X is being replaced |
| Another library | Neither of the others replays from a seed |
| **A joint step: a majority of {L, K, X} and one of {L, K, N}** | Chosen. It outlives any one machine, as long as each three span three |

## A joint step in a library that has none

The joint quorums are any three of the four, and {L, K}. That is a plain majority of five, if the fifth
voter agrees to whatever both L and K have agreed to. So MicroRaft is shown such a voter
(`consensus.FifthVoter`). Its match index is the lesser of the leader's synced index and the other
stayer's, and it repeats the vote that one stayer gives the other. Nothing in MicroRaft is overridden.

A swap takes four entries: N becomes a learner, the swap is announced, the group is joint, X is gone. Any
leader finishes it. It is undone if N is lost, or if X is elected, since no leader may remove itself.

**Why it is announced.** A starting member must ask everyone who may have stood for election. N may, as
soon as it holds the joint entry, and it can be the only one to hold it: the leader sends before it syncs.
Our first design therefore had every start wait for all learners. But 0.3.1 can leave a dead learner in
the group for good. An upgraded member would then never count, and the second restart of a rolling upgrade
would stop the ledger. So a start waits only for the learner of an announced swap, and that lasts
milliseconds.

**One voter at a time.** The old policy named all three wanted voters, and consensus paired leavers and
newcomers as it found them, knowing nothing of machines. `control.VoterChoice` now names one change, and
the seats follow before the next.

## Where a pair remains

A lost voter still leaves first, after three time-outs of silence. N cannot settle while X is silent, and
making an unsettled, blank N a voter would let one lost disk make a blank majority. Beside a dead X the
pair is no weaker than the three, and a restart no longer waits for X. The pair lasted 130 ms in the
simulation, because N asked the others only at its next heartbeat; it now asks at once. If a second
machine is lost for good in that moment, X's return no longer saves the ledger.

Shrinking for longer needs no more from consensus: `seat` with two voters drops the third, and with three
it grows again.

While any node runs 0.3.1, which would read a joint group as four plain voters, a healthy voter is not
replaced at all. Its drain waits for the upgrade to end.

## A ledger that cannot commit

Rounds need no leader, so they say nothing about commits, and an idle ledger has no cuts to miss. Each
seat now says in its reply whether it has a leader. After 2.5 s without one a node is not ready, and its
refusals say why. Queries go on.

## An old ledger

MicroRaft clears one slot of its ring for each index that a snapshot skips: 27 s after a year of cuts.
Restarting the member from the stored snapshot would avoid that, but every start waits for all the other
members. So `RaftRing` moves the ring first. `OldAgeTest` runs a ledger at entry 2^50.

## Runs

| what | result |
| --- | --- |
| 40,000 storms, and 40,000 aimed at swaps, with 348,972 damaged disks; 2,000 turnovers | none failed |
| the steps drill's first whole run, of 5,256 trials | 51 failed, all with a node lost for good. In 45 a draining node was needed again but got no tiles or chunks; some of those acknowledged a chunk on one machine. In 6 the drill counted a lost node as running |
| its first sample | a draining voter gave up its machine's only seat, and the pair of a repair lasted 130 ms |
| the whole drill at b8c07aa, once such a drain pauses | 4,692 trials, none failed; writes paused for 893 ms at most |
| four processes upgraded from 0.3.1 under writes, with a member drained before its turn | the swap waited for the last upgrade, and its last three entries were then sent within 16 ms. All 1,020 writes were counted |

Of five bugs planted in the joint step, two escaped at first. A fifth voter that repeats any vote elects a
leader that cannot commit, so the test now counts terms too. One that ignores the leader's own sync changes
nothing that we could see: the sync is queued on the same loop before any reply.

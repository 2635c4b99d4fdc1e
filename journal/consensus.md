# Consensus: MicroRaft, made safe on old disks

## The problem

The ledger needs Raft that replays from a seed and that loses nothing when a member returns with an
old, empty or damaged disk. MicroRaft 0.9 gives the first. With it alone, a lagging member and a
rolled-back one elect a leader and drop committed entries. `ComingBackTest` shows that case with
the guard, and with the guard blinded.

## Decisions

**The guard sits in front of a running MicroRaft.** The other way is to hold MicroRaft back until
every peer has answered. That is simpler, but the usual reason to invite a learner is that a voter
is dead, and the learner would wait for it for ever. So a member runs at once and is *unsettled*
until all have answered: it applies what is committed, casts no vote, and the leader counts its copy
only up to the commit index, where counting changes nothing. With everyone up it settles in one
round trip.

**A start voids the member's earlier replies.** Resetting the match index is not enough, because a
reply from before the rollback may still be on its way. The leader numbers each follower's starts,
and replies echo the number.

**Who is asked.** The newest committed members that anyone reports, and those of any change that one
of them has begun. Learners are asked only when there are fewer than three voters: only then can one
be promoted, and commit with the leader, while the third member knows nothing. Members persist the
newest committed list apart from the log, since after a cold start Raft cannot tell whether its last
change committed, and would wait for a node that was removed.

**Never four voters.** With four, MicroRaft commits on two and elects with three. By our reading
(not run), {A, B} can then commit while an uncommitted change to {L, B, C} later elects L with C's
vote. A replacement therefore goes 3, 2, 3: the learner catches up, the old voter leaves, and the
learner is promoted one commit later. If one of the two is lost for good in between, the cluster needs
`gridfold recover`. A dead voter leaves without waiting for the learner to settle.
[A joint step](swapping-a-voter.md) later replaced this for voters that answer.

**Members keep their names.** MicroRaft refuses a founder as a learner, and ends any node that
replays its own removal. A new id for each invitation would avoid both, but needs rules for two
invitations that race. We write the change entries ourselves, and never mark one as a removal. A
removed member is not told; it asks when it has no leader, learns that it is out, and sleeps.

**One file.** The first frame is the whole state, and each later one is a change, with one write and
one sync. Whatever precedes damage is a state that the member once had, so damage needs no code of
its own. Separate term, snapshot and log files could disagree. The price is that each snapshot
rewrites the file on the consensus loop. So does each start, and a timer every five minutes.

**A full disk ends the member's run, not the node's.** It falls silent and starts again from its
disk, guard included, every 0.9 s. A reserve file would only put that moment off. The machine skips
what is replayed, so it never goes back.

**Blank is stored.** A member that starts with no log says so until it has caught up. A blank
majority beside any history waits for an operator. On a first start there is no history until a
majority has stopped being blank, so the two cannot be confused.

**The clock stops when the loop does.** A stall counts as two heartbeats at most, so a paused or
starved member does not blame its peers. A failed candidate goes back to pre-voting, and allows the
next election up to 16 times longer.

**Lost leaders lengthen the time-out.** On starved machines the fixed 300 ms gave an election every
2 to 10 s. MicroRaft's time-out cannot be changed while it runs, so its clock is slowed instead: each
lost leader doubles the time-out, up to 3 s, and each quiet half minute halves it. Heartbeats keep
their pace, and so does the judgement of who may be reseated. In the simulation, with one member
stopped for up to 0.9 s of every second, two minutes take 21 terms without this and 3 with it. The
price is that a second failover within half a minute of the first takes 0.6 s.
[The failure tail](the-failure-tail.md) later removed that price.

**No refounding from one survivor.** An offline step that made one member the only voter was built
(24f5e66) and removed unused: `gridfold recover` reads the readings themselves into a backup, which
needs no ledger at all.

## What MicroRaft does otherwise than we need

| Found by reading | What we do |
| --- | --- |
| It swallows exceptions from the store and the machine | hold them back, mute the member, and throw when the task ends |
| It only logs an exception in its own handlers and timers | call their bodies directly, by reflection, and stop the node |
| A follower ignores an offer of a snapshot below its commit index, so the leader repeats it for ever | answer it as an empty append |
| A snapshot that takes over 100 ms is sent again at each offer | send at most one in 0.6 s, and longer for large ones |
| Its check of the quorum counts learners | count voters |
| Its constructor fails if a restored snapshot changes the node's role | pass the snapshot's members as the first ones |
| It steps back one entry for each round trip | a refusal names the follower's last index |

The bugs that the simulation found are in [consensus-bugs.md](consensus-bugs.md).

## Numbers

In the simulation, with messages that take up to 1 ms and a 300 ms time-out:

- A follower applies a command three hops after it is proposed, also while the other is paused. A
  commit costs one sync on each member and about six messages: a follower does not answer the notice
  of a commit if it has just answered something else.
- From the leader's crash to the next commit, over 200 seeds at 3f6b4c7: p50 321 ms, p95 350 ms, max
  504 ms.
- Three runs of 100,000 storms, at 24f5e66, 3f6b4c7 and 7ef334e, each failed one seed. At 2395901,
  seeds 0 to 99,999 pass: 43 million commits, 639,347 terms, 341,504 damaged disks, and 207 runs that
  end waiting for an operator, with a majority blank. `StormTest` takes `-Dconsensus.seeds=100000`.

One run of three processes at 24f5e66, on loopback with real files: 500 commands a second of 200
bytes, and 4 MB snapshots. The machine was overloaded (load average 60 on 32 cores), so these show
only that it holds up. Once warm, the leader applied a command after 1.6 ms (p99 26 ms) and the
followers after 2.6 and 2.7 ms (p99 22 ms). The leader never changed until it was killed; the next
commit came 0.6 s after that.

Planted bugs at 24f5e66, against the named tests and the first 300 storms:

| Bug | Named tests that fail | Storms that fail |
| --- | --- | --- |
| no sync | 6 | 208 |
| votes for a log behind the peers' | 2 | 44 |
| match index kept after a start | 1 | 4 |
| replies from before a start accepted | 2 | 0 |
| learners never asked | 1 | 0 |

The storms miss the last two, so the named tests matter.

## Limits

- A lone voter that is rolled back cannot tell, also if its group has grown since.
- A disk from before a change of members relies on the members of that time. That was a hole, which
  is [closed for one disk at a time](groups-that-are-over.md).

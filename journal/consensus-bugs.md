# Bugs that the consensus storms found

A storm (`sim/.../consensus/Storm.java`) is 15 fake seconds of faults and seat changes under load,
and then healing. `StormTest` keeps the seeds. They ran as described at the commits named.

## A learner's copy committed an entry, and no later start could tell

Seed 51759, one in 100,000, at 3f6b4c7; a lost commit. A learner held entry 154 and the other
voter did not. The leader appended the learner's promotion as 155, and MicroRaft at once counted the
match index that it already had, and committed 154. Then the leader's disk was lost. The learner had
never received 155, so its log set no floor, and the other voter was elected without 154.

The fix for seed 438, below, had opened this hole: it held back only the replies that came after the
promotion. Now a learner's match index never passes the commit index until it holds its promotion.

## A rolled-back voter and an emptied former member formed a rival group

Seed 80392, one in 100,000, at 24f5e66. The group had been {n1, n3} and
became {n1, n4}. Then n3 was emptied, which looked harmless, since it had no seat. Then n1 was rolled
back to the time of {n1, n3}, asked n3, heard nothing newer, and won n3's vote in a term that had
already had a leader.

From inside, this is the same as a cold start with one empty disk, which has to work. So no rule can
be exact. Now a member that finds a blank voter among those it must ask waits eight time-outs before
it settles, and the present members, who ask it as soon as they have no leader, tell it the truth.
This narrows the case and does not close it: see the limits in [consensus.md](consensus.md).

Seed 55753, one in 100,000, at 7ef334e, was what remained: both members of an old pair had left, one
was emptied and the other then rolled back. The present members had a leader, so they asked nobody,
and the pair elected a second leader for an old term. During that wait a member now asks the founders
too, the only others that it can name. That narrows the case again, and still does not close it.
[Storing the members on every node](groups-that-are-over.md) later did.

## A lone founder took its own first entry for a lost history

Seed 90, at c144635. MicroRaft makes a lone voter leader inside `start()`, before the guard had
looked. The guard then saw a history and a blank majority, and no learner could ever be promoted.
The guard now looks first.

## A start insisted on a log that only a learner held

Seed 438, at c144635. A leader sends before it syncs. It crashed, and a learner alone held the last
entry. The restarted voters would vote for nothing shorter, and the learner could not stand. A
learner's log no longer sets the floor. That is safe only if its copy has committed nothing, so a
promoted learner counts only once it holds its own promotion.

## A start insisted on a log that had since been lost

Seed 415, at c144635. One of a pair restarted and noted its peer's last, uncommitted entry; then the
peer was emptied. Any answer since the start is valid, so the floor now follows each peer's lowest.
A blank member keeps its floor, so that two empty disks still stop the group.

## The best log was stuck in an old term

Seeds 20598 and 26175, at 4f33357. The others dropped its pre-votes, which were for a term that the
guard forbade, and nothing told it of theirs. We had first mended only MicroRaft's own form of this,
in which a refused pre-vote raises no term. Now a member with no leader takes the term of any answer.

## A blank learner was promoted

Seed 19205 and others, at 4f33357. "Within 64 entries" could be short of the learner's floor, so one
more lost disk made a blank majority. A blank learner now waits.

Our first fix did not count a blank member's copy at all. That was wrong: after a cold start the
commit index is 0, so the leader never fed an emptied peer past its first 256 entries. No storm saw
it, since their logs are shorter, and the first test of it passed only because a heartbeat from
before the power loss was still in flight.

## A wrong expectation in the storm

The storm first demanded progress after every run. But it may empty one disk while another voter has
never caught up, and then the group must wait. It now accepts that end only if a majority both say
that they are blank and were seen by the storm to stay behind. Its faults and seeds did not change.
The [first election now waits](groups-that-are-over.md#a-founder-that-never-settled), and the excuse is gone.

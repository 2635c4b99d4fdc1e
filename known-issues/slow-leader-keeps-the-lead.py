"""The others must go on acknowledging writes if the leader's network is slow. It hands over only if theirs take under 20 ms.

All links have 12 ms of delay each way, and the leader's then grow by a second. In the control the other links have none.
"""
import time

from harness.cluster import Cluster
from harness.links import Links
from harness.load import Feed
from harness.trial import CONTROL, NoTrial, Verdict, run


def trial() -> Verdict:
    cluster = Cluster()
    links = Links(cluster, 0 if CONTROL else 0.012)
    cluster.start()
    [leader], sound = cluster.in_ledger("leader"), cluster.in_ledger("member")
    Feed([leader], rows=5, pause=0.2, writers=3)
    feed = Feed(sound, rows=5, pause=0.2, writers=6)
    time.sleep(12)
    if feed.statuses(time.monotonic() - 5)[200] < 10 or cluster.in_ledger("leader") != [leader]:
        raise NoTrial("the cluster was not steady before the fault")
    links.slow_down(leader, 1, within=10)
    time.sleep(40)
    statuses = feed.statuses(time.monotonic() - 30)
    return 2 * statuses[200] < statuses.total(), f"in 30 s of the fault, writes to the sound nodes got {dict(statuses)}"


run(trial)

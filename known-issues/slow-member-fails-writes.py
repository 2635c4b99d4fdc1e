"""The others must refuse no write because of a slow machine. A gateway leaves a slow writer only if later writes overtake.

Each node has one client, which waits for each reply. One member's links get a second of delay each way. Few writes are
hit, and by chance. The control pauses that member instead.
"""
import time
from collections import Counter

from harness.cluster import Cluster
from harness.links import Links
from harness.load import Feed
from harness.trial import CONTROL, NoTrial, Verdict, run


def trial() -> Verdict:
    cluster = Cluster()
    links = Links(cluster)
    feeds = {node: Feed([node], rows=5, pause=0.2) for node in cluster.start()}
    time.sleep(10)
    slow = cluster.in_ledger("member")[0]
    del feeds[slow]
    if any(feed.statuses(time.monotonic() - 5)[200] < 5 for feed in feeds.values()):
        raise NoTrial("writes did not work before the fault")
    if CONTROL:
        slow.pause()
    else:
        links.slow_down(slow, 1, within=4)
    time.sleep(40)
    statuses: Counter[int] = sum((feed.statuses(time.monotonic() - 36) for feed in feeds.values()), Counter())
    return set(statuses) != {200}, f"in 36 s of the fault, writes to the sound nodes got {dict(statuses)}"


run(trial)

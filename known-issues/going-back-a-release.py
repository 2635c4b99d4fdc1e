"""While the new features are off, the earlier release must still read the folders. So old hours keep their format.

Three nodes of four are upgraded, and all then go back. GRIDFOLD_OLD_HOME must name a built checkout of 0.3.1. Thresholds
are small, so that a small feed has its old hours regrouped. In the control the three restart on 0.3.1.
"""
import os
import signal
import time

from harness.cluster import Cluster, Node
from harness.load import readings
from harness.trial import CONTROL, GRIDFOLD, NoTrial, Verdict, require, run, until

ROWS = 10_000

# Long enough for 0.4.0 to regroup, and less than the ten times give-up after which the fourth node is forgotten.
FEED_SECONDS = 130


def trial() -> Verdict:
    old = os.environ["GRIDFOLD_OLD_HOME"] + "/bin/gridfold"
    cluster = Cluster("abcd", "768m", ["checkpoint=2s", "give-up=20s", "segment-rows=65536", "slab-rows=8192"], warm_up=True)
    nodes, a = cluster.nodes, cluster.nodes[0]

    def restart(some: list[Node], launcher: str) -> None:
        for node in nodes:
            node.stop(signal.SIGTERM)
        for node in some:
            node.launcher = launcher
            node.start()

    for node in nodes:
        node.launcher = old
    cluster.start()
    hour = (int(time.time()) // 3600 - 4) * 3600
    for i in range(80):
        a.store("speed", readings(ROWS, (hour + 15 + i * 88) * 1000))
    a.store("speed", readings(ROWS))
    time.sleep(8)

    restart(nodes[:3], old if CONTROL else GRIDFOLD)
    require("the upgrade", lambda: all(node.ready() for node in nodes[:3]), 120)
    writes, end = 81, time.monotonic() + FEED_SECONDS
    while writes < 103 or time.monotonic() < end and not all(node.metric("regroupings_total") for node in nodes[:3]):
        a.store("speed", readings(ROWS))
        writes += 1
        time.sleep(2)
    if len(cluster.status()["nodes"]) < len(nodes):
        raise NoTrial("the fourth node was forgotten, which ends the upgrade")

    restart(nodes, old)
    time.sleep(15)  # They read their files through.
    served = until(lambda: (reply := a.query("speed")).status == 200 and reply.json()["windows"][0]["count"] == writes * ROWS, 60)
    return not served, f"0.3.1 {'serves' if served else 'does not serve'} the readings within 60 s"


run(trial)

"""A node that has said that it is ready must answer the next query.

A lone node starts again and again with rows to catch up on. It showed in some starts only. The control waits half a second.
"""
import time

from harness.cluster import Cluster
from harness.load import readings
from harness.trial import CONTROL, NoTrial, Verdict, run

STARTS = 20


def trial() -> Verdict:
    node, = Cluster("a", "1g", ["checkpoint=1h"], founders=1).start()
    for _ in range(10):
        node.store("speed", readings(20_000))
    refused = 0
    for _ in range(STARTS):
        node.stop()
        node.start()
        end = time.monotonic() + 120
        while not node.ready():
            if time.monotonic() > end:
                raise NoTrial("the node did not get ready")
            time.sleep(0.001)
        time.sleep(0.5 if CONTROL else 0)
        reply = node.query("speed")
        refused += reply.status == 503 and "this node is catching up" in reply.text
    return refused > 0, f"{refused} of {STARTS} first queries were told that the node is catching up"


run(trial)

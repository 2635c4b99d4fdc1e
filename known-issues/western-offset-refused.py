"""Times with a western offset and no seconds must load, even if no sensor has more than one.

The control gives all the rows to one sensor.
"""
from harness.cluster import Cluster
from harness.trial import CONTROL, Verdict, run


def trial() -> Verdict:
    [node] = Cluster("a", memory="512m").start()
    node.store("speed", "car,2024-03-05T08:00:00Z,52.5,13.4,1\n")
    rows = "".join(f"trip{0 if CONTROL else m},2024-07-05 {18 + m // 60}:{m % 60:02}-05:00,52.5,13.4,1\n" for m in range(300))
    status = node.write("speed", rows).status
    return status == 400, f"a write of 300 times with one offset got {status}"


run(trial)

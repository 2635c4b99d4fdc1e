"""An interval must not be stored as a time with an offset. Over 12 nights with one end are, since such times have the same text.

The control has 12.
"""
from harness.cluster import Cluster
from harness.trial import CONTROL, Verdict, run


def trial() -> Verdict:
    [node] = Cluster("a", memory="512m").start()
    node.store("speed", "car,2024-03-05T08:00:00Z,52.5,13.4,1\n")
    rows = "".join(f"car{m},2024-03-05 22:{m:02}-06:00,52.5,13.4,1\n" for m in range(12 if CONTROL else 13))
    status = node.write("speed", rows).status
    return status == 200, f"a write of intervals got {status}"


run(trial)

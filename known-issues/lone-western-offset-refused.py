"""A time with an offset and no seconds must load. A lone one of the night is refused, since an interval has the same text.

The control is at noon.
"""
from harness.cluster import Cluster
from harness.trial import CONTROL, Verdict, run


def trial() -> Verdict:
    [node] = Cluster("a", memory="512m").start()
    node.store("speed", "car,2024-03-05T08:00:00Z,52.5,13.4,1\n")
    status = node.write("speed", f"car,2024-07-05 {12 if CONTROL else 18}:07-05:00,52.5,13.4,1\n").status
    return status == 400, f"a write of one time with an offset got {status}"


run(trial)

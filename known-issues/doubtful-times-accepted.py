"""A rounded time must be refused. A lone one of eight digits is stored, since an exact time has the same text.

The control sends a second row, which shows the rounding.
"""
from harness.cluster import Cluster
from harness.trial import CONTROL, Verdict, run


def trial() -> Verdict:
    [node] = Cluster("a", memory="512m").start()
    node.store("speed", "car,2024-03-05T08:00:00Z,52.5,13.4,1\n")
    # With eight digits, readings of 08:01:00 and 08:01:30 both become 08:01:40.
    times = [1709625660000, 1709625690000] if CONTROL else [1709625660000]
    status = node.write("speed", "".join(f"car,{time:.7e},52.5,13.4,1\n" for time in times)).status
    return status == 200, f"a write of rounded times got {status}"


run(trial)

"""An interval must not be stored as a time with an offset, even if it runs over midnight from an odd minute.

The control starts on the hour.
"""
from harness.cluster import Cluster
from harness.trial import CONTROL, Verdict, run


def trial() -> Verdict:
    [node] = Cluster("a", memory="512m").start()
    node.store("speed", "car,2024-03-05T08:00:00Z,52.5,13.4,1\n")
    status = node.write("speed", f"car,2024-03-05 {'22:00' if CONTROL else '22:10'}-06:00,52.5,13.4,1\n").status
    return status == 200, f"a write of an interval got {status}"


run(trial)

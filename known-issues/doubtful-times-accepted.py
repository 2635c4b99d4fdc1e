"""A time that is doubtful must be refused. One rounded to eight digits, and an interval over midnight, are stored.

The control sends a time that is rounded to six digits, and an interval within a day.
"""
from harness.cluster import Cluster
from harness.trial import CONTROL, Verdict, run


def trial() -> Verdict:
    [node] = Cluster("a", memory="512m").start()
    node.store("speed", "car,2024-03-05T08:00:00Z,52.5,13.4,1\n")
    # With eight digits, these two readings of 08:01:00 and 08:01:30 both become 08:01:40.
    doubtful = (["car,1.70963e+12,52.5,13.4,1\n", "car,2024-03-05 07:00-08:00,52.5,13.4,1\n"] if CONTROL else
                [f"car,{1709625660000:.7e},52.5,13.4,1\ncar,{1709625690000:.7e},52.5,13.4,1\n",
                 "car,2024-03-05 22:00-06:00,52.5,13.4,1\n"])
    stored = [rows for rows in doubtful if node.write("speed", rows).status == 200]
    return bool(stored), f"of 2 writes with doubtful times, {len(stored)} got 200"


run(trial)

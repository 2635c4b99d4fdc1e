"""A time with an offset and no seconds must load. A lone one of the night is refused, since an interval has the same text.

So is a day whose first 10,000 rows are all of the night. The control is at noon, and has fewer stations.
"""
from harness.cluster import Cluster
from harness.trial import CONTROL, Verdict, run


def trial() -> Verdict:
    [node] = Cluster("a", memory="512m").start()
    node.store("speed", "car,2024-03-05T08:00:00Z,52.5,13.4,1\n")
    status = node.write("speed", f"car,2024-07-05 {12 if CONTROL else 18}:07-05:00,52.5,13.4,1\n").status
    stations = range(500 if CONTROL else 1500)
    day = node.write("speed", "".join(f"s{n},2024-01-15 {hour:02}:00-08:00,37,-122,1\n" for hour in range(24) for n in stations)).status
    return 400 in (status, day), f"a write of one time with an offset got {status}, and one of a whole day {day}"


run(trial)

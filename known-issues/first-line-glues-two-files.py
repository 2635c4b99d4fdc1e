"""`cat` joins two rows where a file has no last line end. If they are the input's first, one is lost and the other's value is changed.

The control's files end in a line end.
"""
from harness.cluster import Cluster
from harness.trial import CONTROL, Verdict, run

MONDAY = ["17,2024-03-04T08:00:05.000Z,52.5,13.4,47.5"]
TUESDAY = ["18,2024-03-05T08:00:00.000Z,52.6,13.5,12", "19,2024-03-05T08:00:05.000Z,52.6,13.5,20"]


def trial() -> Verdict:
    [node] = Cluster("a", memory="512m").start()
    node.store("other", MONDAY[0] + "\n")
    joined = "".join("\n".join(rows) + "\n" * CONTROL for rows in (MONDAY, TUESDAY))
    reply = node.call("POST", "/v1/datasets/speed/readings?columns=sensor,time,lat,lon,value", joined, kind="text/csv")
    if reply.status == 400:
        return False, "the write got 400"
    stored = sorted(node.must("GET", "/v1/datasets/speed/readings").text.splitlines()[1:])
    return stored != MONDAY + TUESDAY, f"the write got {reply.status}, and stored {stored}"


run(trial)

"""With columns=, a quoted title that ends in a line end must be passed over, also above a row with an inch mark.

The control's title has no line end.
"""
from harness.cluster import Cluster
from harness.trial import CONTROL, Verdict, run

TITLE = '"Speeds"\n' if CONTROL else '"Speeds\n"\n'
ROWS = 'car1,2024-03-05T08:00:00Z,52.5,13.4,1,rim 17"\ncar2,2024-03-05T08:00:00Z,52.5,13.4,2,ok\n'


def trial() -> Verdict:
    [a] = Cluster("a", "512m", founders=1).start()
    reply = a.call("POST", "/v1/datasets/speed/readings?columns=sensor,time,lat,lon,value,", TITLE + ROWS, kind="text/csv")
    return reply.status == 400, f"the write got {reply.status} {reply.text.strip()[:130]}"


run(trial)

"""With columns=, a first row with wrong quotes must be refused, also if its sensor starts with #.

The control has that row second.
"""
from harness.cluster import Cluster
from harness.trial import CONTROL, Verdict, run

ODD = '#17,2024-03-05T08:00:00Z,52.5,13.4,1,"Alex" north\n'
PLAIN = "#18,2024-03-05T08:00:00Z,52.5,13.4,2,ok\n"


def trial() -> Verdict:
    [a] = Cluster("a", "512m", founders=1).start()
    body = PLAIN + ODD if CONTROL else ODD + PLAIN
    reply = a.call("POST", "/v1/datasets/speed/readings?columns=sensor,time,lat,lon,value,", body, kind="text/csv")
    return reply.status == 200 and reply.json()["accepted"] < 2, f"two rows got {reply.status} {reply.text.strip()[:130]}"


run(trial)

"""With columns=, a valid first row with a quoted note of two lines must be read as any later one is.

The control has that row last.
"""
from harness.cluster import Cluster
from harness.trial import CONTROL, Verdict, run

NOTED = 's0;"Stau, Unfall, Regen\nfrei";2024-03-05T08:00:00Z;52,5;13,4;1\n'
PLAIN = "s1;;2024-03-05T08:00:00Z;52,5;13,4;2\n"


def trial() -> Verdict:
    [a] = Cluster("a", "512m", founders=1).start()
    body = PLAIN + NOTED if CONTROL else NOTED + PLAIN
    reply = a.call("POST", "/v1/datasets/speed/readings?columns=sensor,,time,lat,lon,value", body, kind="text/csv")
    return reply.status == 400, f"the write got {reply.status} {reply.text.strip()[:130]}"


run(trial)

"""With columns=, a row with further cells must load, though the row above has none, as it did in 0.4.0.

In the control both rows have them.
"""
from harness.cluster import Cluster
from harness.trial import CONTROL, Verdict, run

ROW = "1709625601000,car17,52.5,13.4,47.5,2024-03-05T09:00:00Z"
FURTHER = ",34.0,180,0.9,8,3.3"


def trial() -> Verdict:
    [a] = Cluster("a", "512m", founders=1).start()
    body = f"{ROW}{FURTHER * CONTROL}\n{ROW}{FURTHER}\n"
    reply = a.call("POST", "/v1/datasets/speed/readings?columns=time,sensor,lat,lon,value,", body, kind="text/csv")
    return reply.status == 400, f"the write got {reply.status} {reply.text.strip()[:130]}"


run(trial)

"""A comment above the rows must load, as in 0.4.0. One with the text of a row that was cut short is refused.

The control has a blank after its #.
"""
from harness.cluster import Cluster
from harness.trial import CONTROL, Verdict, run


def trial() -> Verdict:
    [node] = Cluster("a", memory="512m").start()
    row = "car,2024-03-05T08:00:00Z,52.5,13.4,1\n"
    node.store("speed", row)
    comment = f"#{' ' * CONTROL}started,2024-03-05T08:00:00Z,60\n"
    reply = node.call("POST", "/v1/datasets/speed/readings?columns=sensor,time,lat,lon,value", comment + row, kind="text/csv")
    return reply.status == 400, f"a comment and a good row got {reply.status}: {reply.text.strip()}"


run(trial)

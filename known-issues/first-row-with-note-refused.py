"""Valid CSV whose first record has a quoted cell of two lines must load, as it did in 0.4.0.

The control puts each such cell on one line. GRIDFOLD_NODE may name another launcher.
"""
import os

from harness.cluster import HEADER, Cluster
from harness.trial import CONTROL, GRIDFOLD, Verdict, run

BREAK = " " if CONTROL else "\n"
TIME = "2024-03-05T08:00:00Z"
COLUMNS = "?columns=sensor,time,lat,lon,value,"
CASES = {
    "commas": (COLUMNS, f'"Main St, north",{TIME},52.5,13.4,1,"lanes: 1;2;3;4;5;6;7;8{BREAK}checked"\ns2,{TIME},52.5,13.4,2,ok\n'),
    "semicolons": (COLUMNS, f'"A7;north";{TIME};52.5;13.4;1;"box,13.08,52.33,13.76,52.67{BREAK}checked"\ns2;{TIME};52.5;13.4;2;ok\n'),
    "title": ("", f'"Counts,2024-03-05,52.52,13.40{BREAK}City of Berlin"\n{HEADER}s1,{TIME},52.5,13.4,1\ns2,{TIME},52.5,13.4,2\n'),
}


def trial() -> Verdict:
    cluster = Cluster("a", "512m", founders=1)
    cluster.nodes[0].launcher = os.environ.get("GRIDFOLD_NODE", GRIDFOLD)
    [a] = cluster.start()
    replies = {name: a.call("POST", f"/v1/datasets/{name}/readings{query}", body, kind="text/csv") for name, (query, body) in CASES.items()}
    return (any(reply.status == 400 for reply in replies.values()),
            "; ".join(f"{name}: {reply.status} {reply.text.strip()[:130]}" for name, reply in replies.items()))


run(trial)

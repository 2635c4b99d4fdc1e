"""Valid CSV whose title is a quoted cell of two lines must load, as it did in 0.4.0.

The control has a plain title.
"""
from harness.cluster import HEADER, Cluster
from harness.trial import CONTROL, Verdict, run

TITLE = "City of Berlin: counts" if CONTROL else "Counts,2024-03-05,52.52,13.40\nCity of Berlin"


def trial() -> Verdict:
    [a] = Cluster("a", "512m", founders=1).start()
    body = f'"{TITLE}"\n{HEADER}s1,2024-03-05T08:00:00Z,52.5,13.4,1\n'
    reply = a.call("POST", "/v1/datasets/speed/readings", body, kind="text/csv")
    return reply.status == 400, f"the write got {reply.status} {reply.text.strip()[:130]}"


run(trial)

"""A write to several datasets that is well within the limit on rows must be stored by an idle node.

It has the recommended 10,000 rows, with ids of 17 bytes and 16 values each, which makes 160,000 readings where 512m
takes about 250,000 such. The control sends as many readings to one dataset.
"""
import random
import time

from harness.cluster import Cluster
from harness.customers import Client
from harness.trial import CONTROL, Verdict, run

READINGS = 160_000
TRIES = 12


def body(names: list[str], rows: int) -> str:
    now = int(time.time() * 1000)
    values = ",".join("1" for _ in names)
    return f"sensor,time,lat,lon,{','.join(names)}\n" + "".join(
        f"WVWZZZ1JZ{row:08d},{now},{52 + random.random():.5f},{13 + random.random():.5f},{values}\n" for row in range(rows))


def trial() -> Verdict:
    [node] = Cluster("a", memory="512m", founders=1).start()
    client = Client(node)
    names = [f"v{number}" for number in range(1 if CONTROL else 16)]
    path = f"/v1/datasets/{','.join(names)}/readings?value={','.join(names)}"
    client.must("POST", path, body(names, 1), "text/csv")
    text = body(names, READINGS // len(names))
    statuses: list[int] = []
    while len(statuses) < TRIES and statuses[-1:] not in ([200], [413]):
        time.sleep(2)
        status, reply = client.ask("POST", path, text, "text/csv")
        statuses.append(status)
    counts = [node.query(name).json()["windows"][0]["count"] - 1 for name in names]
    return statuses[-1] != 200, f"an idle node answered {statuses}, last {reply[:220]!r}; the datasets gained {counts}"


run(trial)

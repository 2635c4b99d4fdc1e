"""One client's writes of history to several datasets must leave room for another dataset's small live writes.

It sends the recommended 10,000 rows at a time, with 16 values each. The live feed has 50 rows in a write. In the control
as many readings go to one dataset.
"""
import itertools
import random
import time

from harness.cluster import HEADER, Cluster
from harness.customers import Client, Crowd
from harness.load import readings
from harness.trial import CONTROL, Verdict, run

READINGS = 160_000
NAMES = ",".join(f"v{number}" for number in range(1 if CONTROL else 16))


def body(rows: int) -> str:
    old = int(time.time() * 1000) - 86_400_000
    values = ",".join("1" for _ in NAMES.split(","))
    return f"sensor,time,lat,lon,{NAMES}\n" + "".join(
        f"1b4e28ba-2fa1-11d2-883f-{row:012},{old},{52 + random.random():.5f},{13 + random.random():.5f},{values}\n" for row in range(rows))


def trial() -> Verdict:
    [node] = Cluster("a", memory="512m", founders=1).start()
    path = f"/v1/datasets/{NAMES}/readings?value={NAMES}"
    Client(node).must("POST", path, body(1), "text/csv")
    node.store("live", readings(50))
    bodies = itertools.cycle([body(READINGS // len(NAMES.split(","))) for _ in range(20)])
    history = Crowd(1, 20, lambda _: Client(node), lambda client: client.ask("POST", path, next(bodies), "text/csv"), pause_if_refused=1)
    live = Crowd(1, 20, lambda _: Client(node),
                 lambda client: client.ask("POST", "/v1/datasets/live/readings", HEADER + readings(50), "text/csv"), pause=0.05).wait()
    history.wait()
    refused = 1 - live.statuses[200] / live.statuses.total()
    return refused > 0.05, f"{refused:.0%} of the live writes were refused: {live}, {dict(live.refusals)}; history: {history}"


run(trial)

"""One customer's large queries must not keep another customer's out.

The first token has 60 clients that ask for plain grids of its own dataset. The second has one, which asks four times
a second for what a map or a dashboard does: a piece, a grid or a series. No request has sensors or percentiles.
With --circles the first token asks for 100 large circles at a time, which fills the cores and not the memory.
In the control the first token has two clients.
"""
import itertools
import json
import random
import sys
import time

from harness.cluster import Cluster
from harness.customers import Client, Crowd, Secured
from harness.load import readings
from harness.trial import CONTROL, Verdict, run

MODEST = ["pieces?level=20&pieces=9_10", "grid?bbox=13,52,14,53", "aggregate?from=now-10m&step=1s"]
CIRCLES = json.dumps({"type": "FeatureCollection", "features": [
    {"type": "Feature", "properties": {"radius": 30_000 + 100 * number}, "geometry": {"type": "Point", "coordinates": [13.5, 52.5]}}
    for number in range(100)]})


def trial() -> Verdict:
    cluster = Cluster("a", memory="1g", founders=1)
    secured = Secured(cluster, {"berlin": "read --datasets berlin", "paris": "read --datasets paris"})
    [node] = cluster.nodes
    admin = secured.client(node, "admin")
    for _ in range(100):
        admin.store("berlin", readings(20_000))
    admin.store("paris", readings(1_000))

    def heavy(client: Client) -> tuple[int, bytes]:
        least = f"min_value={100 * random.random():.3f}"
        if "--circles" in sys.argv:
            return client.ask("POST", f"/v1/datasets/berlin/aggregate?{least}", CIRCLES)
        side = random.choice([32, 64, 128])
        return client.ask("GET", f"/v1/datasets/berlin/grid?bbox=13,52,14,53&cols={side}&rows={side}&{least}")

    flood = Crowd(2 if CONTROL else 60, 40, lambda _: secured.client(node, "berlin"), heavy, pause_if_refused=0.02)
    time.sleep(5)
    paths = itertools.cycle(MODEST)
    other = Crowd(1, 25, lambda _: secured.client(node, "paris"),
                  lambda client: client.ask("GET", f"/v1/datasets/paris/{next(paths)}"), pause=0.25).wait()
    flood.stop()
    refused = 1 - other.statuses[200] / other.statuses.total()
    return refused > 0.1, f"{refused:.0%} of the modest token's queries were refused: {other}, {dict(other.refusals)}; the other's: {flood}"


run(trial)

"""A search must end with its request. Nothing looks at the deadline while rows are tested against a corridor's legs.

Four lines have 120,000 corners each, in no order. The client tries each node in turn. Within 30 s every node must
answer a grid and an export of another dataset. The control's lines have as many corners, along a spiral.
"""
import json
import math
import random

from harness.cluster import Cluster
from harness.trial import CONTROL, Verdict, run, until

CORNERS = 120_000
OTHERS = ["/v1/datasets/other/grid?bbox=-70,-60,70,60&cols=128&rows=128", "/v1/datasets/other/readings"]
dice = random.Random(1)


def corner(k: int) -> tuple[float, float]:
    if CONTROL:
        return round(13.5 + 0.4 * k / CORNERS * math.cos(k / 500), 5), round(52.5 + 0.4 * k / CORNERS * math.sin(k / 500), 5)
    return round(dice.uniform(-80, 90), 5), round(dice.uniform(-70, 70), 5)


def trial() -> Verdict:
    body = json.dumps({"type": "FeatureCollection", "features": [
        {"type": "Feature", "properties": {"radius": 10}, "geometry": {"type": "LineString", "coordinates": [*map(corner, range(CORNERS))]}}
        for _ in range(4)]})
    nodes = Cluster().start()
    for dataset in "other", "speed":
        nodes[0].store(dataset, "".join(
            f"ship-{k},{1741075200000 + k * 600_000},{dice.uniform(-60, 60):.5f},{dice.uniform(-70, 70):.5f},30\n" for k in range(20_000)))
    any(node.call("POST", "/v1/datasets/speed/aggregate", body, timeout=30).status == 200 for node in nodes)
    well = until(lambda: all(node.call("GET", path).status == 200 for node in nodes for path in OTHERS), 30)
    return not well, f"within 30 s of the last reply, grids and exports of another dataset {'worked' if well else 'did not work'}"


run(trial)

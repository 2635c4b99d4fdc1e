"""A search must end with its request. Nothing looks at the deadline while rows are tested against a ring's edges.

Four rings that cross themselves often have 480,000 corners, which is within the limit. Afterwards the idle node must
answer a small grid and a small export within 12 s. The control's rings have as many corners, but are round.
"""
import json
import math
import random

from harness.cluster import Cluster
from harness.trial import CONTROL, Verdict, require, run, until

CORNERS = 120_000
SMALL = ["/v1/datasets/speed/grid?bbox=13.4,52.5,13.41,52.51", "/v1/datasets/speed/readings?bbox=13.4,52.5,13.401,52.501"]
dice = random.Random(1)


def place() -> tuple[float, float]:
    return round(13.3 + dice.random() * 0.3, 6), round(52.4 + dice.random() * 0.2, 6)


def ring(number: int) -> list[tuple[float, float]]:
    turns = (2 * math.pi * i / CORNERS for i in range(CORNERS))
    return [(round(13.45 + (0.1 + number / 200) * math.cos(turn), 7), round(52.5 + 0.09 * math.sin(turn), 7)) if CONTROL else place()
            for turn in turns]


def trial() -> Verdict:
    cluster = Cluster("a")
    [node] = cluster.start()
    for first in range(0, 200_000, 10_000):
        node.store("speed", "".join("car-{0},{1},{3},{2},{4}\n".format(i, 1741075200000 + (first + i) * 30, *place(), i % 100)
                                    for i in range(10_000)))
    cluster.await_seals()
    node.stop()
    node.start()  # The readings are now in segments only.
    require("the restart", node.ready, 60)
    for path in SMALL:
        node.must("GET", path)

    body = json.dumps({"type": "FeatureCollection", "features": [
        {"type": "Feature", "geometry": {"type": "Polygon", "coordinates": [ring(number)]}} for number in range(4)]})
    # A client tries again after a 429, as it is told to.
    any(node.call("POST", "/v1/datasets/speed/aggregate?format=csv", body, timeout=60).status == 200 for _ in range(3))
    well = until(lambda: all(node.call("GET", path).status == 200 for path in SMALL), 12)
    return not well, f"within 12 s of the last reply, a small grid and a small export {'worked' if well else 'did not work'}"


run(trial)

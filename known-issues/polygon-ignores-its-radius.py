"""A polygon with a `radius` must hold what is within that of it, or be refused. The control is a line."""
import json

from harness.backups import lone
from harness.trial import CONTROL, Verdict, run

RING = [[13.41, 52.5], [13.42, 52.5], [13.42, 52.51], [13.41, 52.5]]


def trial() -> Verdict:
    node = lone()
    node.store("speed", "car-1,1767600000000,52.5,13.4,50\n")
    geometry = {"type": "LineString", "coordinates": RING} if CONTROL else {"type": "Polygon", "coordinates": [RING]}
    feature = {"type": "Feature", "properties": {"radius": 25_000}, "geometry": geometry}
    reply = node.call("POST", "/v1/datasets/speed/aggregate", json.dumps(feature))
    missed = reply.status == 200 and reply.json()["regions"][0]["windows"][0]["count"] == 0
    return missed, f"the query got {reply.status} {reply.text[:200]}"


run(trial)

"""A JSON feed with the five fields and one more key must be stored, whatever its first time's decimals.

With three it looks like an export whose tag the dataset lacks. The control has six.
"""
import json

from harness.backups import lone
from harness.trial import CONTROL, Verdict, run


def trial() -> Verdict:
    node = lone()
    node.must("PUT", "/v1/datasets/speed")
    moment = "2026-01-05T08:00:00.250001Z" if CONTROL else "2026-01-05T08:00:00.250Z"
    row = {"sensor": "car-1", "time": moment, "lat": 52.5, "lon": 13.4, "value": 50, "driver": "x"}
    reply = node.call("POST", "/v1/datasets/speed/readings", json.dumps(row, separators=(",", ":")) + "\n", kind="application/x-ndjson")
    return reply.status == 400, f"the write got {reply.status} {reply.text[:200]}"


run(trial)

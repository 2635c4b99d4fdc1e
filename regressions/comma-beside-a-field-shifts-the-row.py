"""A row has one cell too many, from an unquoted comma just before a column that is read, and its last column is empty.

It must be refused, and not stored with that field shifted. In the control the last column is filled.
"""
from harness.backups import lone
from harness.trial import CONTROL, Verdict, require, run

NOTE = "ok" if CONTROL else ""
WRITES = {
    "heading": "sensor,time,lat,lon,value,accuracy,heading,note\na,2026-01-05 08:00:00,52.5,13.4,47.5,3,5,270,",
    "sensor": "lat,lon,value,time,sensor,note\n52.5,13.4,47.5,2026-01-05 08:00:00,250,bus7,",
    "blanks": "sensor, time, accuracy, lat, lon, value, note\na, 2026-01-05 08:00:00, 3,5, 52.5, 13.4, 47.5,",
    "plus": "sensor,time,accuracy,lat,lon,value,note\na,2026-01-05 08:00:00,3,5,+52.5,+13.4,47.5,",
    "point": "sensor,lat,lon,time,value,note\na,52.5,13.4,2026-01-05 08:00:00,250,.5,",
    "empty": "sensor,lat,lon,time,value,note\na,52.5,13.4,2026-01-05 08:00:00,250,,",
}


def trial() -> Verdict:
    node, wrong = lone(), {}
    node.must("PUT", "/v1/datasets/heading/tags", '{"heading": "angle"}')
    for dataset, body in WRITES.items():
        path = f"/v1/datasets/{dataset}/readings"
        status = require("200 or 400",
                         lambda: {node.call("POST", f"{path}?tz=UTC", f"{body}{NOTE}\n", kind="text/csv").status} & {200, 400}, 60)
        if status == {200}:
            wrong[dataset] = node.must("GET", path).text.splitlines()[1]
    return bool(wrong), f"these got 200, and were stored as: {wrong}"


run(trial)

"""A row has one cell too many, from an unquoted comma in its time or in an unread column, and its last column is empty.

It must be refused, and not stored with its fields shifted. In the control the last column is filled.
"""
from harness.backups import lone
from harness.trial import CONTROL, Verdict, require, run

NOTE = "ok" if CONTROL else ""
WRITES = {
    # Python's logging and Log4j print times so, as ISO 8601 allows.
    "time": "sensor,lat,lon,time,value,note\na,52.5,13.4,2026-01-05 08:00:00,250,47.5,",
    "odometer": "sensor,time,lat,lon,odometer,value,note\na,2026-01-05 08:00:00,52.5,13.4,12,345,47.5,",
    "accuracy": "sensor,time,accuracy,lat,lon,value,note\na,2026-01-05 08:00:00,3,5,52.5,13.4,47.5,",
}


def trial() -> Verdict:
    node, wrong = lone(), {}
    for dataset, body in WRITES.items():
        path = f"/v1/datasets/{dataset}/readings"
        status = require("200 or 400",
                         lambda: {node.call("POST", f"{path}?tz=UTC", f"{body}{NOTE}\n", kind="text/csv").status} & {200, 400}, 60)
        if status == {200} and not (row := node.must("GET", path).text.splitlines()[1]).endswith(",52.5,13.4,47.5"):
            wrong[dataset] = row.split(",", 2)[2]
    return bool(wrong), f"52.5,13.4,47.5 got 200 and was stored as: {wrong}"


run(trial)

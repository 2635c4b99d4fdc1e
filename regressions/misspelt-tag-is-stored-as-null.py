"""A write names a tag's key that no reading has, or misspells a tag in `columns=`. It must be refused, or keep the tag.

In the control both are spelt right.
"""
from harness.backups import lone
from harness.tags import declare, northbound
from harness.trial import CONTROL, Verdict, require, run

WRITES = (
    ("key", "tag.heading=" + ("bearing" if CONTROL else "baering"), "application/x-ndjson",
     '{"sensor": "a", "time": 1767600000000, "lat": 52.5, "lon": 13.4, "value": 47, "bearing": 0}\n'),
    ("columns", "columns=sensor,time,lat,lon,value," + ("heading" if CONTROL else "haeding"), "text/csv",
     "a,1767600000000,52.5,13.4,47,0\n"))


def trial() -> Verdict:
    node, lost = lone(), []
    for dataset, option, kind, body in WRITES:
        declare(node, dataset)
        path = f"/v1/datasets/{dataset}/readings?{option}"
        status = require("200 or 400", lambda: {node.call("POST", path, body, kind=kind).status} & {200, 400}, 60)
        if status == {200} and not northbound(node, dataset):
            lost.append(option)
    return bool(lost), f"writes that got 200 and lost their heading: {lost}"


run(trial)

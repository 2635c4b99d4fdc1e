"""A write names a tag's key that no reading has, and that is like none of theirs. It must be refused, or keep the tag.

In the control it names the right one.
"""
from harness.backups import lone
from harness.tags import declare, northbound
from harness.trial import CONTROL, Verdict, require, run

BODY = '[{"sensor": "a", "time": 1767600000000, "lat": 52.5, "lon": 13.4, "value": 47, "bearing": 0}]'


def trial() -> Verdict:
    node = lone()
    declare(node, "roads")
    path = "/v1/datasets/roads/readings?tag.heading=" + ("bearing" if CONTROL else "course")
    status = require("200 or 400", lambda: {node.call("POST", path, BODY).status} & {200, 400}, 60)
    return status == {200} and not northbound(node, "roads"), f"the write got {status.pop()}"


run(trial)

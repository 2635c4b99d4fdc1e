"""A dataset with tags has a running feed of `cars value=`. One line of `wind speed=` must not lock that feed out.

In the control the feed's first write makes the dataset, and the tags are declared after it.
"""
from harness.backups import lone
from harness.cluster import Node
from harness.tags import declare
from harness.trial import CONTROL, NoTrial, Verdict, require, run


def send(node: Node, measurement: str, field: str, second: int) -> int:
    line = f"{measurement},sensor=a lat=52.5,lon=13.4,{field} {1767600000 + second}"
    path = "/api/v2/write?bucket=speed&precision=s"
    return require("204 or 400", lambda: {node.call("POST", path, line, kind="text/plain").status} & {204, 400}, 60).pop()


def trial() -> Verdict:
    node = lone()
    if CONTROL:
        send(node, "cars", "value=50", 0)
    declare(node, "speed")
    if not CONTROL:
        node.must("PUT", "/v1/datasets/speed/measurements", '["cars"]')
    if {send(node, "cars", "value=50", second) for second in range(100)} != {204}:
        raise NoTrial("the feed was refused from the start")
    stray = send(node, "wind", "speed=3", 100)
    refused = sum(send(node, "cars", "value=50", second) != 204 for second in range(101, 121))
    return refused > 0, f"after 100 writes of the feed, a stray line got {stray}, and then {refused} of the feed's 20 got 400"


run(trial)

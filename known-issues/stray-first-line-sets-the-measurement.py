"""A feed of line protocol must be stored, though a line of another measurement came first. The control has no such line."""
from harness.backups import lone
from harness.cluster import Node
from harness.trial import CONTROL, Verdict, run


def write(node: Node, measurement: str) -> int:
    line = f"{measurement},sensor=car-1 lat=52.5,lon=13.4,value=50 1767600000000000000\n"
    return node.call("POST", "/v1/datasets/speed/readings", line, kind="text/x-line-protocol").status


def trial() -> Verdict:
    node = lone()
    if not CONTROL:
        write(node, "test")
    status = write(node, "speed")
    return status != 200, f"the feed got {status}"


run(trial)

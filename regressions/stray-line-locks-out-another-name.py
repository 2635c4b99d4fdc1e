"""A restored dataset `x` is fed `cars value=`. One line of `coolant value=` comes first, and the feed must go on.

In the control one of the feed's lines comes before it.
"""
import time

from harness.backups import command, lone
from harness.cluster import Node
from harness.trial import CONTROL, Verdict, new_folder, require, run


def write(node: Node, measurement: str, dataset: str = "x") -> int:
    """Gives 204 or 400."""
    def attempt() -> int:
        line = f"{measurement},id=one lat=52.5,lon=13.4,value=10 1767600000000000000\n"
        status = node.call("POST", f"/api/v2/write?bucket={dataset}", line, kind="text/plain").status
        return status if status in (204, 400) else 0

    return require("a lasting reply", attempt, 60)


def checks_quantities(node: Node) -> bool:
    fresh = f"probe-{time.monotonic_ns()}"
    return 400 in [write(node, name, fresh) for name in "ab"]


def trial() -> Verdict:
    file, old = new_folder() / "all.backup", lone(1)
    write(old, "cars")
    command(old, "backup", file)
    old.stop()
    new = lone(2)
    command(new, "restore", file)
    require("the check of quantities", lambda: checks_quantities(new), 90)
    if CONTROL:
        write(new, "cars")
    stray, feed = write(new, "coolant"), write(new, "cars")
    return feed == 400, f"the stray line got {stray}, and the feed {feed}"


run(trial)

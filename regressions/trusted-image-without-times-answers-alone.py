"""An image of a founder from before its cluster grew must not answer alone, even if its files have lost their times.

It holds `ledger/trusted`, and is copied into place as `cp -r` does. In the control the copy keeps the times.
"""
import os
import time

from harness.cluster import Cluster
from harness.histories import count, start, trial_copies, write
from harness.trial import CONTROL, Verdict, require, run, until


def trial() -> Verdict:
    cluster = Cluster("abc", "512m", founders=1)
    a, b, c = cluster.nodes
    a.start()
    require("the founding", lambda: a.call("POST", "/v1/bootstrap").status == 200 or a.ready(), 60)
    due = write(a, 1)
    a.stop()
    (a.dir / "ledger/trusted").touch()
    time.sleep(2)
    [image] = trial_copies(a)
    a.seeds = [b, c]
    start(a, b, c)
    require("three members", cluster.healthy, 90)
    due += write(a, 1)
    a.stop()
    for path in [] if CONTROL else sorted(image.dir.rglob("*")):
        os.utime(path)
    image.start()
    stale = until(lambda: count(image) not in (None, due), 15)
    return stale, f"the image counts {count(image)} of {due}"


run(trial)

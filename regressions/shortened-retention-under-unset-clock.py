"""A retention that is set while the clocks show a year before 2025 must move the horizon once they are set.

Here it replaces a longer one. In the control it is the dataset's first. Needs cc.
"""
import time

from harness.clocks import Clock
from harness.cluster import Cluster
from harness.histories import count
from harness.trial import CONTROL, Verdict, run, until


def trial() -> Verdict:
    cluster = Cluster("a", "512m", founders=1)
    (a,) = cluster.nodes
    clock = Clock(a)
    cluster.start()
    a.store("x", "".join(f"s,{int((time.time() - days * 86_400) * 1000)},52.5,13.4,1\n" for days in (0, 100, 200)))
    if not CONTROL:
        a.retain("x", 365)
    clock.set_behind(10 * 365 * 86_400)
    time.sleep(4)
    a.retain("x", 7)
    clock.set_behind(0)
    until(lambda: count(a) == 1, 30)
    return count(a) != 1, f"it counts {count(a)}, and 1 is within 7 days; warnings: {cluster.status()['warnings']}"


run(trial)

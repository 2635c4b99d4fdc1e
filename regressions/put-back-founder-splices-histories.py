"""Once the founders have their newer folders back, every node that answers must count the same, even one that ran in the second fork.

The control empties that node.
"""
import shutil
import time

from harness.cluster import Cluster
from harness.histories import await_ready, count, counts_until_it_stops, start, start_on, stop_and_copy, write
from harness.trial import CONTROL, Verdict, run


def trial() -> Verdict:
    a, b, c, d = nodes = Cluster("abcd", "512m").start()
    due = write(a, 10)
    d.stop()
    older = stop_and_copy(a, b, c)
    start(a, b, c)
    due += write(a, 30)
    newer = stop_and_copy(a, b, c)

    start_on(older)
    start(d)
    write(d, 3, rows=1)
    time.sleep(1.5)

    if CONTROL:
        d.stop()
        shutil.rmtree(d.dir)
    start_on(newer)
    seen = counts_until_it_stops(d)
    if d.alive():
        return True, f"the node of the second fork goes on, and counts {seen} of {due}"
    d.start()
    await_ready(*nodes)
    counts = {*seen, *map(count, nodes)}
    return counts != {due}, f"the nodes count {counts}, where {due} are due"


run(trial)

"""A lone node must never mix a folder that it has upgraded with a part of one that the earlier release went on writing.

The old release, 0.5.1, must also refuse the upgraded folder, and do it
no harm. The control mixes nothing.
"""
import time

from harness import releases
from harness.cluster import Cluster
from harness.histories import count, counts_until_it_stops, put_back, start, stop_and_copy, write
from harness.trial import CONTROL, GRIDFOLD, Verdict, run


def trial() -> Verdict:
    old = releases.launcher("0.5.1")
    cluster = Cluster("a", "512m", ["checkpoint=1s"], founders=1)
    cluster.nodes[0].launcher = old
    [a] = cluster.start()
    due = write(a, 10)
    older = stop_and_copy(a)[a]
    start(a)
    due += write(a, 20)
    time.sleep(3)
    newer = stop_and_copy(a)[a]

    a.launcher, a.options = GRIDFOLD, ["--stay-alone"]
    # Each time the ledger is the longer fork, so that no number gives the mixture away.
    for part, batches in () if CONTROL else (("ledger", 3), ("tiles", 60)):
        put_back(a, older)
        start(a)
        write(a, batches, rows=1)
        time.sleep(3)
        a.stop()
        put_back(a, newer, part)
        a.start()
        if (counts := counts_until_it_stops(a)) or a.alive():
            return True, f"with only the newer {part} it goes on, and counts {counts} of {due}"
    put_back(a, newer)
    start(a)
    due += write(a, 3)
    a.stop()

    a.launcher, a.options = old, []
    a.start()
    if (counts := counts_until_it_stops(a)) or a.alive():
        return True, f"the earlier release runs on the upgraded folder, and counts {counts} of {due}"
    a.launcher = GRIDFOLD
    start(a)
    return count(a) != due, f"with the whole newer folder it counts {count(a)} of {due}"


run(trial)

"""One damaged `ledger/history` on a lone founder may stop the founder, as the manual says, but no sound node beside it.

A grown cluster goes back to 0.4.0 until its ledger takes a snapshot, that file gets a bad byte, and all go forward again. The
control damages nothing. `snapshot-every` only saves time, and --defaults leaves it out. GRIDFOLD_OLD_HOME must name a built 0.4.0.
"""
import os
import signal
import sys
import time

from harness.cluster import Cluster
from harness.histories import await_ready, count, start, write
from harness.trial import CONTROL, GRIDFOLD, Verdict, repeat, require, run, until


def trial() -> Verdict:
    cluster = Cluster("abc", "512m", [] if "--defaults" in sys.argv else ["snapshot-every=32"], founders=1)
    a, b, c = nodes = cluster.start()
    a.stop(signal.SIGTERM)
    start(a)
    await_ready(b, c)
    write(a, 5)
    time.sleep(2)

    for node in nodes:
        node.stop(signal.SIGTERM)
        node.launcher = os.environ["GRIDFOLD_OLD_HOME"] + "/bin/gridfold"
    start(*nodes)
    stop_feed = repeat(lambda: write(a, 1), 0, threads=4)
    require("a snapshot", lambda: a.metric("ledger_snapshots_total") >= (1 if "--defaults" in sys.argv else 2), 600)
    stop_feed()
    due = count(a)
    for node in nodes:
        node.stop(signal.SIGTERM)
        node.launcher = GRIDFOLD

    if not CONTROL:
        with (a.dir / "ledger/history").open("r+b") as file:
            file.seek(20)
            file.write(b"\xff")
    for node in nodes:
        node.start()
    until(lambda: all(node.ready() for node in nodes) or not a.alive(), 40)
    stopped = [node for node in (b, c) if not node.alive()]
    seen = f"{stopped} have stopped, the founder {'runs' if a.alive() else 'has stopped'}, and counts {count(a)} of {due}"
    if stopped or a.alive():
        return bool(stopped), seen

    for node in nodes:
        node.stop()
        for path in [node.dir / "stopped", *node.dir.glob("**/history")]:
            path.unlink(missing_ok=True)
    start(*nodes)
    return count(a) != due, f"{seen}; after the manual's remedy it counts {count(a)}"


run(trial)

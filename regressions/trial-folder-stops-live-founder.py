"""Founders whose ledger has lost nothing must keep running, and count as before, even if they meet a folder from a trial.

The control's copy never ran in the trial.
"""
import signal
import time

from harness.cluster import Cluster
from harness.histories import await_ready, count, start, trial_copies, write
from harness.trial import CONTROL, Verdict, require, run


def trial() -> Verdict:
    live = Cluster("abc", "512m")
    a, b, c = live.start()
    due = write(a, 10)
    time.sleep(2)
    *_, copy = copies = trial_copies(a, b, c)
    if not CONTROL:
        start(*copies)
        write(copy, 100, rows=1)
        for node in copies:
            node.stop(signal.SIGTERM)
    due += write(a, 30)

    # With the live seeds the copy waits or stops, and may take the name when the live node crashes.
    copy.cluster, copy.seeds = live, [a, b]
    copy.start()
    require("the copy to be heard", lambda: not copy.alive() or "Two processes" in a.call("GET", "/v1/status").text, 40)
    c.stop()
    require("the copy to stop or join", lambda: not (a.alive() and b.alive() and copy.alive()) or copy.ready(), 40)
    if not a.alive() or not b.alive():
        return True, "a live founder has exited"
    if not copy.alive():
        copy.start()
    await_ready(a, b, copy)
    counts = {count(node) for node in (a, b, copy)}
    return counts != {due}, f"the live founders still run, and the nodes count {counts} of {due}"


run(trial)

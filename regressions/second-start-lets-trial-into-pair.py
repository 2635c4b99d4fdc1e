"""A pair that keeps a trial's folder out must still do so when that node's process restarts.

The trial runs on copies, with vouchers of its own, at the live addresses (or with --elsewhere at others).
The control leaves the second start out. With --reboot, that node's machine reboots before each start.
"""
import shutil
import signal
import sys

from harness.cluster import Cluster
from harness.histories import await_ready, count, start, trial_copies, write
from harness.trial import CONTROL, Verdict, require, run, until


def trial() -> Verdict:
    cluster = Cluster("abc", "512m")
    a, b, c = cluster.start()
    due = write(a, 3)
    kept = write(a, 2, "kept")
    c.stop()
    require("a ledger of two", lambda: c in cluster.in_ledger("none"), 90)
    due += write(a, 1)
    a.stop()
    b.stop()

    twins = trial_copies(a, b, c)
    for node, twin in zip((a, b, c), twins):
        twin.host = twin.host if "--elsewhere" in sys.argv else node.host
    start(*twins[:2])
    write(twins[0], 5)
    twins[0].must("DELETE", "/v1/datasets/kept")
    for twin in twins[:2]:
        twin.stop()

    shutil.rmtree(a.dir)
    shutil.copytree(twins[0].dir, a.dir)

    def start_a() -> None:
        if "--reboot" in sys.argv:
            a.erase_voucher(copy_too=False)
        a.start()

    start_a()
    b.start()
    require("b to keep the trial out", lambda: "in a trial" in b.call("GET", "/readyz").text, 60)
    if not CONTROL:
        a.stop(signal.SIGTERM)
        start_a()
    if until(lambda: count(b), 40) is None:
        return False, "b still keeps the trial out"
    await_ready(b)
    return count(b) != due, (f"b counts {count(b)} where the live cluster had {due}, and the dataset"
                             f" with {kept} readings that only the trial deleted gets {b.query('kept').status}")


run(trial)

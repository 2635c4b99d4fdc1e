"""A pair must keep out a folder from a trial at other addresses, also if its log is unreadable for the first 10 s.

The error comes from a preloaded library, and ends as the start gives up waiting. In the control it ends after 5 s.
With --lasting it never ends. If nothing is served, a is restarted once. Needs cc.
"""
import shutil
import sys
import time

from harness.cluster import Cluster
from harness.histories import count, start, trial_copies, write
from harness.sectors import spoil_for_next_start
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

    twins = trial_copies(a, b, c)[:2]
    start(*twins)
    write(twins[0], 5)
    twins[0].must("DELETE", "/v1/datasets/kept")
    for twin in twins:
        twin.stop()

    shutil.rmtree(a.dir)
    shutil.copytree(twins[0].dir, a.dir)
    error = spoil_for_next_start(a, "ledger/log")
    a.start()
    b.start()
    require("the error", lambda: "cannot read it" in a.log.read_text(), 60)
    end = time.monotonic() + (5 if CONTROL else 30)
    while time.monotonic() < end and not any(a.dir.glob("ledger/*unreadable")):
        time.sleep(0.002)
    if "--lasting" not in sys.argv:
        error.unlink()
    got = until(lambda: count(b), 25)
    if got is None:
        a.stop()
        a.start()
        got = until(lambda: count(b), 25)
    return got not in (None, due), (f"b counts {got} where the live cluster had {due}, and the dataset with {kept} readings that"
                                    f" only the trial deleted gets {b.query('kept').status}; b says {b.call('GET', '/readyz').text}")


run(trial)

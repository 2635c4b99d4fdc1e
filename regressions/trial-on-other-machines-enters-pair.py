"""A pair must keep out the folder of a trial that ran at its addresses, but under other machines' names.

The machine has rebooted, and keeps no copy of its voucher. In the control it keeps one.
"""
import shutil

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
        twin.host, twin.machine = node.host, f"staging-{node}"
    start(*twins[:2])
    write(twins[0], 5)
    twins[0].must("DELETE", "/v1/datasets/kept")
    print({n["name"]: n["machine"] for n in twins[0].must("GET", "/v1/status").json()["nodes"]})
    for twin in twins[:2]:
        twin.stop()

    shutil.rmtree(a.dir)
    shutil.copytree(twins[0].dir, a.dir)

    a.erase_voucher(copy_too=not CONTROL)
    a.start()
    b.start()
    if until(lambda: count(b), 40) is None:
        return False, "b keeps the trial out"
    await_ready(b)
    return count(b) != due, (f"b counts {count(b)} where the live cluster had {due}, and the dataset"
                             f" with {kept} readings that only the trial deleted gets {b.query('kept').status}")


run(trial)

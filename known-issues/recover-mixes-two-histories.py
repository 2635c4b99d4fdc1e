"""`recover` must keep datasets apart, even two that got the same id in two histories of a lone founder.

The control makes the dataset `second` before the histories part.
"""
import subprocess
import time

from harness.cluster import PORT
from harness.histories import await_ready, copy_folder, count, grown, put_back, start, write
from harness.trial import CONTROL, GRIDFOLD, Verdict, new_folder, require, run


def trial() -> Verdict:
    a, b, c = grown().start()
    due = {"x": write(a, 5), "first": 0, "second": write(a, 1, "second", rows=7) if CONTROL else 0}
    time.sleep(1.5)
    c.stop()
    a.stop()
    older = copy_folder(a)
    start(a)
    await_ready(b)
    due["x"] += write(a, 20)
    due["first"] += write(a, 1, "first")
    time.sleep(2)
    b.stop()
    a.stop()

    put_back(a, older)
    start(a, c)
    due["second"] += write(a, 1, "second", rows=7)
    due["x"] += write(a, 40)
    b.start()
    require("a and b to stop", lambda: not a.alive() and not b.alive(), 40)
    c.stop()

    backup = new_folder() / "saved.backup"
    # It exits with 1 in the control too, since no folder has a current ledger.
    subprocess.run([GRIDFOLD, "recover", a.dir, b.dir, c.dir, "--output", backup, "--yes"])
    [fresh] = grown("z").start()
    subprocess.run([GRIDFOLD, "restore", backup, "--url", f"http://{fresh.host}:{PORT}"], check=True)
    got = {dataset: count(fresh, dataset) for dataset in due}
    return got != due, f"{due} were acknowledged, and the restored datasets count {got}"


run(trial)

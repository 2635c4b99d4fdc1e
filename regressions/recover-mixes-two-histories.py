"""`recover` must keep datasets apart, even two that got the same id in two forks of a ledger.

The control makes the dataset `second` before the fork.
"""
import subprocess
import time

from harness.cluster import PORT
from harness.histories import count, grown, put_back, start, stop_and_copy, write
from harness.trial import CONTROL, GRIDFOLD, Verdict, new_folder, run


def trial() -> Verdict:
    [a] = grown("a").start()
    a.options = ["--stay-alone"]
    due = {"x": write(a, 5), "first": 0, "second": write(a, 1, "second", rows=7) if CONTROL else 0}
    older = stop_and_copy(a)[a]
    start(a)
    due["x"] += write(a, 20)
    due["first"] += write(a, 1, "first")
    time.sleep(2)
    newer = stop_and_copy(a)[a]

    put_back(a, older)
    start(a)
    due["second"] += write(a, 1, "second", rows=7)
    due["x"] += write(a, 40)
    a.stop()

    backup = new_folder() / "saved.backup"
    # It exits with 1 in the control too, since the folders are of two forks.
    subprocess.run([GRIDFOLD, "recover", a.dir, newer, older, "--output", backup, "--yes"])
    [fresh] = grown("z").start()
    subprocess.run([GRIDFOLD, "restore", backup, "--url", f"http://{fresh.host}:{PORT}"], check=True)
    got = {dataset: count(fresh, dataset) for dataset in due}
    return got != due, f"{due} were acknowledged, and the restored datasets count {got}"


run(trial)

"""An upgraded lone node must stop on a folder that lacks its acknowledged writes, though 0.5.0 has run on that copy.

The copy from before the upgrade is started once elsewhere, to see that it is good. In the control it is not.
The machine reboots, and keeps its voucher's copy. With --no-reboot it does not reboot, but one start fails first.
"""
import shutil
import sys
import time
from pathlib import Path

from harness import releases
from harness.cluster import Cluster
from harness.histories import count, start, stop_and_copy, trial_copies, write
from harness.trial import CONTROL, GRIDFOLD, Verdict, require, run, until


def trial() -> Verdict:
    cluster = Cluster("a", "512m", founders=1)
    (a,) = cluster.nodes
    a.launcher = releases.launcher("0.5.0")
    cluster.start()
    due = write(a, 3)
    untouched = stop_and_copy(a)[a]
    (twin,) = trial_copies(a)
    if not CONTROL:
        twin.launcher = a.launcher
        start(twin)
        twin.stop()

    a.launcher, a.options = GRIDFOLD, ["--stay-alone"]
    start(a)
    due += write(a, 200)
    time.sleep(15)
    a.stop()

    def start_on(copy: Path) -> None:
        shutil.rmtree(a.dir)
        shutil.copytree(copy, a.dir)
        a.start()

    if "--no-reboot" in sys.argv:
        start_on(untouched)
        require("the refusal of an older folder", lambda: not a.alive(), 40)
    else:
        a.erase_voucher(copy_too=False)
    start_on(twin.dir)
    until(lambda: not a.alive() or count(a) is not None, 60)
    if (got := count(a)) is not None:
        return got != due, f"it counts {got} of {due} acknowledged readings; warnings: {cluster.status()['warnings']}"
    require("its exit", lambda: not a.alive(), 1)
    return False, f"it exits: {a.log.read_text().splitlines()[-1][:200]}"


run(trial)

"""A restore into a dataset with a short retention cannot store the old readings, so the repository must keep them.

In the control no backup of that dataset is tried before the restore.
"""
import time

from harness.archives import aged, saved_after_a_week
from harness.backups import command, lone
from harness.trial import CONTROL, Verdict, new_folder, run


def trial() -> Verdict:
    repository, old, node = new_folder(), lone(1), lone(2)
    old.store("speed", aged(5000, days=100) + aged(10, days=1))
    command(old, "backup", "--to", repository)
    old.stop()
    node.store("speed", aged(10, days=0))
    node.retain("speed", 7)
    time.sleep(3)
    if not CONTROL:
        command(node, "backup", "--to", repository, status=1)
    command(node, "restore", repository, "--merge")
    found = saved_after_a_week(node, repository)
    return found != 5010, f"the repository restores {found} of 5,010 readings"


run(trial)

"""Two increments in a row lose their manifests and the copies. The cluster just goes on.

After a backup that gives them up, a restore must give all that the cluster has.
In the control only the last manifest is lost.
"""
import time

from harness.archives import aged, held
from harness.backups import command, lone
from harness.trial import CONTROL, Verdict, new_folder, run


def trial() -> Verdict:
    node, repository = lone(1), new_folder()
    for days in range(30, 10, -1):
        node.store("speed", aged(50, days))
    time.sleep(25)  # An increment also repeats the last seconds of writes, which would hide the gap.
    command(node, "backup", "--to", repository)
    for days in (4, 3):
        node.store("speed", aged(10, days))
        command(node, "backup", "--to", repository)
    for number in (3,) if CONTROL else (2, 3):
        for folder in ("manifests", "copies"):
            (repository / folder / f"{number:08}.json.gz").unlink()
    node.store("speed", aged(10, 1))
    command(node, "backup", "--to", repository, "--give-up", "--yes")
    saved = held(node, "speed")
    node.stop()
    new = lone(2)
    command(new, "restore", repository)
    found = held(new, "speed")
    return found != saved, f"the cluster had {saved} readings of speed, and a restore gives {found}"


run(trial)

"""Two datasets of one name are deleted in turn, and the later is restored. A later plain restore must not bring the other back.

In the control a backup runs just after the deletion.
"""
import re
import subprocess

from harness.archives import aged, held
from harness.backups import command, lone
from harness.trial import CONTROL, GRIDFOLD, Verdict, new_folder, run


def trial() -> Verdict:
    repository, node = new_folder(), lone(1)
    node.store("speed", aged(5000, days=100))
    command(node, "backup", "--to", repository, "--keep=400d")
    command(node, "delete", "--yes", "speed")
    node.store("speed", aged(10, days=0))
    command(node, "backup", "--to", repository, "--keep=400d")
    listed = subprocess.run([GRIDFOLD, "restore", repository, "--dry-run", "--series=x"], capture_output=True, text=True)
    own = re.findall(r"(\w+): speed, with up to 10 ", listed.stdout + listed.stderr)[0]
    command(node, "delete", "--yes", "speed")
    if CONTROL:
        command(node, "backup", "--to", repository, "--keep=400d")
    command(node, "restore", repository, "--series", own)
    command(node, "backup", "--to", repository, "--keep=400d")
    last = lone(3)
    command(last, "restore", repository)
    found = held(last, "speed")
    return found != 10, f"a plain restore gives {found} readings for 10"


run(trial)

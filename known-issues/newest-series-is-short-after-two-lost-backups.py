"""Two increments in a row lose their manifests and the copies. The cluster just goes on.

After the next backup, `restore` names a series that "loads only the newest". That must give all that the cluster has.
In the control only the last manifest is lost.
"""
import re
import subprocess
import time

from harness.archives import aged, held
from harness.backups import command, lone
from harness.cluster import PORT
from harness.trial import CONTROL, GRIDFOLD, Verdict, new_folder, run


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
    command(node, "backup", "--to", repository)
    saved = held(node, "speed")
    node.stop()
    new = lone(2)
    said = subprocess.run([GRIDFOLD, "restore", repository, "--dry-run", f"--url=http://{new.host}:{PORT}"], capture_output=True, text=True)
    newest = re.findall(r"--series (\w+) loads only the newest", said.stdout + said.stderr)
    command(new, "restore", repository, *(f"--series={one}" for one in newest))
    command(new, "restore", repository, "--dataset=speed", "--as=plain")
    found = held(new, "speed")
    return found != saved, f"the node had {saved} readings; the newest series {newest} gives {found}, and all series {held(new, 'plain')}"


run(trial)

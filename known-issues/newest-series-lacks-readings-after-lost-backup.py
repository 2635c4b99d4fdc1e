"""A backup loses its manifest and the copy, and the node goes back to folders from before that backup.

After the next backup, `restore` names a series that "loads only the newest". That must give all that the cluster has.
In the control the manifest stays.
"""
import re
import subprocess

from harness.archives import aged, held
from harness.backups import command, lone
from harness.cluster import PORT
from harness.histories import await_ready, start, start_on, stop_and_copy
from harness.trial import CONTROL, GRIDFOLD, Verdict, new_folder, run


def trial() -> Verdict:
    node, repository = lone(1), new_folder()
    node.store("speed", aged(1000, 5))
    command(node, "backup", "--to", repository)
    copies = stop_and_copy(node)
    start(node)
    node.store("speed", aged(100, 3))
    command(node, "backup", "--to", repository)
    for folder in () if CONTROL else ("manifests", "copies"):
        (repository / folder / "00000002.json.gz").unlink()
    start_on(copies)
    await_ready(node)
    node.store("speed", aged(10, 1))
    command(node, "backup", "--to", repository)
    saved = held(node, "speed")
    node.stop()
    new = lone(2)
    said = subprocess.run([GRIDFOLD, "restore", repository, "--dry-run", f"--url=http://{new.host}:{PORT}"], capture_output=True, text=True)
    newest = re.findall(r"--series (\w+) loads only the newest", said.stdout + said.stderr)
    command(new, "restore", repository, *(f"--series={one}" for one in newest))
    found = held(new, "speed")
    return found != saved, f"the cluster had {saved} readings of speed, and a restore of the newest series {newest} gives {found}"


run(trial)

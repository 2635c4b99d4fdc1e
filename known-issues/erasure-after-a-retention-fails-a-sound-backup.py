"""A backup with --keep must exit with 0 if the last one had all that a new retention drops.

The operator loads history, backs up and sets a retention, as docs/backup.md says, while a feed goes on. Then one sensor is erased.
The control erases nothing.
"""
import subprocess
import time

from harness.backups import command, lone
from harness.cluster import PORT
from harness.histories import count
from harness.trial import CONTROL, GRIDFOLD, Verdict, new_folder, run

DAY = 86_400_000


def trial() -> Verdict:
    repository, node, now = new_folder(), lone(), int(time.time() * 1000)
    backup = ["backup", "--to", str(repository), "--keep=400d"]
    node.store("x", "".join(f"car-{i % 10},{now - 60 * DAY + i},52.5,13.4,1\n" for i in range(100)))
    command(node, *backup)
    node.store("x", f"live,{now},52.5,13.4,1\n")
    node.retain("x", 30)
    if not CONTROL:
        command(node, "erase", "x", "sold", "--sensor=car-3", f"--to={now}", "--yes", "--wait")
    done = subprocess.run([GRIDFOLD, *backup, f"--url=http://{node.host}:{PORT}"], stdin=subprocess.DEVNULL, capture_output=True, text=True)
    command(node, "restore", repository, "--as=back")
    return done.returncode != 0, (
        f"the backup exited with {done.returncode}, and has {count(node, 'back')} of {101 if CONTROL else 91}: {done.stderr[-400:]}")


run(trial)

"""A backup with --keep must exit with 0 if the last one had all that a new retention drops.

The repository keeps readings that an earlier retention dropped. The operator lifts the retention, loads more history, backs up
and sets it again, as docs/backup.md says, while a feed goes on. In the control the repository keeps no older readings.
"""
import subprocess
import time

from harness.backups import command, lone
from harness.cluster import PORT
from harness.histories import count
from harness.load import readings
from harness.trial import CONTROL, GRIDFOLD, Verdict, new_folder, run

DAY = 86_400_000


def trial() -> Verdict:
    repository, node, now = new_folder(), lone(), int(time.time() * 1000)
    backup = ["backup", "--to", str(repository), "--keep=400d"]
    node.store("x", readings(10) + ("" if CONTROL else readings(500, now - 90 * DAY)))
    command(node, *backup)
    node.retain("x", 30)
    command(node, *backup)

    node.must("PUT", "/v1/datasets/x/retention", '{"retention": null}')
    node.store("x", readings(100, now - 60 * DAY))
    command(node, *backup)
    node.store("x", f"live,{now},52.5,13.4,1\n")
    node.retain("x", 30)
    done = subprocess.run([GRIDFOLD, *backup, f"--url=http://{node.host}:{PORT}"], stdin=subprocess.DEVNULL, capture_output=True, text=True)
    command(node, "restore", repository, "--as=back")
    return done.returncode != 0, (
        f"the backup exited with {done.returncode}, and has {count(node, 'back')} of {111 if CONTROL else 611}: {done.stderr[-400:]}")


run(trial)

"""Old readings are loaded after one backup, and a retention drops them. The next, with --keep, must have them or exit with 1.

The control sets no retention.
"""
import subprocess
import time

from harness.backups import command, lone
from harness.cluster import PORT
from harness.histories import count
from harness.load import readings
from harness.trial import CONTROL, GRIDFOLD, Verdict, new_folder, require, run


def trial() -> Verdict:
    repository, node = new_folder(), lone()
    node.store("x", readings(10))
    command(node, "backup", "--to", repository, "--keep=400d")
    node.store("x", readings(100, int(time.time() * 1000) - 60 * 86_400_000))
    if not CONTROL:
        node.retain("x", 30)
        require("the old readings to go", lambda: count(node) == 10, 60)
    status = subprocess.run([GRIDFOLD, "backup", "--to", repository, "--keep=400d", f"--url=http://{node.host}:{PORT}"],
                            stdin=subprocess.DEVNULL, capture_output=True).returncode
    command(node, "restore", repository, "--as=back")
    found = count(node, "back")
    return status == 0 and found != 110, f"the backup exited with {status}, and has {found} of the 110 readings"


run(trial)

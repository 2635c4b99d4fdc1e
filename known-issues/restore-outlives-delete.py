"""A restore must not report success if its dataset was deleted meanwhile. It does if a feed makes the dataset again first.

The control has no feed.
"""
import signal
import subprocess

from harness.cluster import PORT, Cluster
from harness.load import readings
from harness.trial import CONTROL, GRIDFOLD, NoTrial, Verdict, run, spawn

WRITES = 60
ROWS = 10_000


def trial() -> Verdict:
    cluster = Cluster("a", memory="512m")
    [node] = cluster.start()
    url, backup = f"http://{node.host}:{PORT}", cluster.folder / "speed.backup"

    def count() -> int:
        reply = node.query("speed")
        return int(reply.json()["windows"][0]["count"]) if reply.status == 200 else 0

    for _ in range(WRITES):
        node.store("speed", readings(ROWS))
    saved = count()
    subprocess.run([GRIDFOLD, "backup", backup, "--url", url], check=True)
    node.must("DELETE", "/v1/datasets/speed")
    restore = spawn([GRIDFOLD, "restore", backup, "--parallel", "1", "--url", url], cluster.folder / "restore.log")
    while not count() and restore.poll() is None:
        pass
    restore.send_signal(signal.SIGSTOP)
    if not 0 < count() < saved - 2 * ROWS:
        raise NoTrial("the restore was not caught midway")
    node.must("DELETE", "/v1/datasets/speed")
    if not CONTROL:
        node.store("speed", readings(1))
    restore.send_signal(signal.SIGCONT)
    status = restore.wait()
    return status == 0, f"the restore exited with {status}, and the dataset has {count()} of {saved} readings"


run(trial)

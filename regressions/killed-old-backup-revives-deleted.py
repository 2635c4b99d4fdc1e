"""A backup of 0.5.0 is killed. After the upgrade a dataset is deleted and made again, and a restore must give it no old reading.

With --expired it stays, and a retention drops its readings: eight backups with no --keep later, the repository must not have them.
In the control no backup is killed.
"""
import signal
import sys
import time

from harness import releases
from harness.archives import held
from harness.backups import command, lone
from harness.cluster import PORT, Cluster
from harness.load import readings
from harness.trial import CONTROL, GRIDFOLD, NoTrial, Verdict, new_folder, require, run, spawn


def trial() -> Verdict:
    old = releases.launcher("0.5.0")
    cluster, repository, log = Cluster("a", "512m", founders=1), new_folder(), new_folder() / "log"
    cluster.nodes[0].launcher = old
    node, = cluster.start()
    backup = [old, "backup", f"--url=http://{node.host}:{PORT}", "--to", repository]
    node.store("noise", readings(10))
    if spawn(backup, log).wait():
        raise NoTrial(log.read_text())
    start = int(time.time() - 5 * 86400) * 1000
    node.store("speed", "".join(f"s{i},{start - 72_000 * i},52.5,13.4,1\n" for i in range(50_000)))
    if not CONTROL:
        killed = spawn(backup, log)
        while killed.poll() is None and len(list(repository.glob("readings/speed/*/*.rows"))) < 100:
            time.sleep(0.005)
        killed.kill()
        if killed.wait() == 0 or list(repository.glob("parts/00000002*")):
            raise NoTrial("the backup was killed too late")
    node.stop(signal.SIGTERM)
    node.launcher = GRIDFOLD
    node.start()
    require("the upgraded node", node.ready, 120)
    if not CONTROL:
        command(node, "backup", "--to", repository, status=1)
    give_up = ["backup", "--to", repository, "--give-up", "--yes"]
    if "--expired" in sys.argv:
        command(node, *give_up)
        node.retain("speed", 2)
        node.store("speed", readings(10))
        for _ in range(8):
            command(node, "backup", "--to", repository)
        options = ["--dataset=speed", "--as=copy"]
    else:
        node.must("DELETE", "/v1/datasets/speed")
        node.store("speed", readings(10))
        command(node, *give_up)
        options = []
    saved = held(node, "speed")
    node.stop()
    new = lone(2)
    command(new, "restore", repository, *options)
    found = held(new, "copy" if options else "speed")
    return found != saved, f"the cluster had {saved} readings of speed, and a restore of its backup gives {found}"


run(trial)

"""A lone node that stops and asks for `ledger/trusted` must start once it has it, also if it may write its folder only by its group.

The folder is root's, with group write, as a volume with `fsGroup` is. The node's voucher is gone with no reboot, as in a new
container. Its folder has been copied with `cp -r`. In the control the node's user owns the folder.
"""
import os
import time

from harness.cluster import Cluster
from harness.histories import count, write
from harness.trial import CONTROL, Verdict, as_user, new_folder, require, run, shell, until

USER = 61_234


def trial() -> Verdict:
    cluster = Cluster("a", "512m", founders=1)
    [a] = cluster.start()
    due = write(a, 1)
    a.stop()
    a.erase_voucher()
    cache = new_folder()
    shell(f"cp -r {a.dir} {a.disk}/copy && rm -r {a.dir} && mv {a.disk}/copy {a.dir} && mount -t tmpfs new /dev/shm")
    shell(f"chown -R {USER if CONTROL else 0}:{USER} {cluster.folder} {cache} && chmod -R g+rwX {cluster.folder} {cache}")
    a.prefix = [*as_user(USER), "env", f"GRIDFOLD_CACHE={cache}", f"HOME={cache}"]
    a.start()
    require("it to ask", lambda: not a.alive() and "ledger/trusted" in a.log.read_text(), 40)
    for _ in range(3):
        time.sleep(0.1)
        (a.dir / "ledger/trusted").touch()
        os.chown(a.dir / "ledger/trusted", USER, USER)
        a.start()
        until(lambda: not a.alive() or count(a), 40)
        if a.alive():
            break
    return count(a) != due, f"it counts {count(a)} of {due}, and last said: {a.log.read_text()[-1100:]}"


run(trial, isolated=True)

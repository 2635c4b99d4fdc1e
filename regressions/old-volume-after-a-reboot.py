"""A rebooted machine must not serve an older copy of its data volume, nor found a cluster on none.

In the control it has its newest volume.
"""
import shutil
import time

from harness.cluster import Cluster
from harness.histories import copy_folder, count, start, write
from harness.trial import CONTROL, Verdict, require, run, until


def trial() -> Verdict:
    (node,) = Cluster("a", memory="512m", founders=1).start()
    node.options = ["--stay-alone"]
    due = write(node, 3)
    node.stop()
    old = copy_folder(node)
    start(node)
    due += write(node, 3)
    written = time.time()
    require("two copies of the voucher", lambda: any(
        copy.stat().st_mtime > written + 5 for copy in node.voucher_copies()) or time.time() > written + 40, 60)
    node.stop()
    if not CONTROL:
        shutil.rmtree(node.dir)
        node.erase_voucher(copy_too=False)
        node.start()
        require("a verdict", lambda: node.call("POST", "/v1/bootstrap").status in (200, 400), 60)
        if until(node.ready, 3):
            return True, "bootstrap founded a second cluster"
        node.stop()
        shutil.rmtree(node.dir)
        shutil.copytree(old, node.dir)
    node.erase_voucher(copy_too=False)
    node.start()
    require("an answer or a stop", lambda: not node.alive() or count(node) is not None, 60)
    if not node.alive():
        return CONTROL or "is older than" not in node.log.read_text(), "the node stopped"
    got = count(node)
    return got not in (due, None), f"it counts {got} of {due}"


run(trial)

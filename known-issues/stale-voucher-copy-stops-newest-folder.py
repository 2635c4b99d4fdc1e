"""A node must start on its newest folder, though an upgrade was once taken back.

It is upgraded, goes back to 0.5.0 on the folder from before that, takes writes, and is upgraded again with a reboot.
In the control the first upgrade is left out. GRIDFOLD_OLD_HOME must name a built 0.5.0. Give --three for three members.
"""
import os
import shutil
import sys
import time

from harness.cluster import Cluster
from harness.histories import count, start, stop_and_copy, write
from harness.trial import CONTROL, GRIDFOLD, Verdict, run, until


def trial() -> Verdict:
    old = os.environ["GRIDFOLD_OLD_HOME"] + "/bin/gridfold"
    names = "abc" if "--three" in sys.argv else "a"
    cluster = Cluster(names, memory="512m", founders=len(names))
    nodes, first = cluster.nodes, cluster.nodes[0]

    def install(launcher: str) -> None:
        for node in nodes:
            node.launcher = launcher

    install(old)
    cluster.start()
    due = write(first, 3)
    copies = stop_and_copy(*nodes)
    if not CONTROL:
        install(GRIDFOLD)
        start(*nodes)
        write(first, 200)
        time.sleep(11)
        for node in nodes:
            node.stop()
    for node, copy in copies.items():
        shutil.rmtree(node.dir)
        shutil.copytree(copy, node.dir)
        (node.dir / "ledger/trusted").touch()
    install(old)
    start(*nodes)
    due += write(first, 20)
    for node in nodes:
        node.stop()
        node.erase_voucher(copy_too=False)
    install(GRIDFOLD)
    for node in nodes:
        node.start()
    until(lambda: not first.alive() or count(first) is not None, 70)
    if (got := count(first)) is not None:
        return got != due, f"it counts {got} of {due}"
    if first.alive():
        return True, f"nothing is served: {first.call('GET', '/readyz').text}"
    return True, f"it exits with {first.process.returncode}: {first.log.read_text().splitlines()[-2:]}"


run(trial)

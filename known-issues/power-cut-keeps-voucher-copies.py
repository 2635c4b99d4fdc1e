"""Three nodes that lose power amid writes, and keep the copies of their vouchers, must heal with every reading.

In the control they only restart.
"""
import threading
import time

from harness.cluster import Cluster
from harness.histories import count, write
from harness.trial import CONTROL, Verdict, require, run, until


def trial() -> Verdict:
    nodes = Cluster(memory="512m").start()
    due = write(nodes[0], 1)
    require("the copies", lambda: all(node.voucher_copies() for node in nodes), 60)
    for cut in range(2):
        threading.Timer(6, lambda: [node.process.kill() for node in nodes]).start()
        while any(node.alive() for node in nodes):
            row = f"tram{time.monotonic_ns()},2024-03-05T08:00:00Z,52.5,13.4,1\n"
            due += nodes[cut].write("x", row).status == 200
        for node in nodes:
            if not CONTROL:
                node.erase_voucher(copy_too=False)
            node.start()
        if not until(lambda: all(node.ready() and (count(node) or 0) >= due for node in nodes), 120):
            return True, f"they count {[count(node) for node in nodes]} of {due}"
    return False, f"all have the {due} readings"


run(trial)

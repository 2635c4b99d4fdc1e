"""Three nodes that lose power amid writes, and keep the copies of their vouchers, must heal with every reading.

In the control they only restart.
"""
import threading
import time

from harness.cluster import Cluster
from harness.histories import write
from harness.trial import CONTROL, Verdict, require, run, until


def trial() -> Verdict:
    nodes = Cluster(memory="512m").start()
    write(nodes[0], 1)
    due: set[str] = set()

    def cut_power() -> None:
        for node in nodes:
            node.process.kill()

    require("the copies", lambda: all(node.voucher_copies() for node in nodes), 60)
    for cut in range(2):
        threading.Timer(6, cut_power).start()
        while any(node.alive() for node in nodes):
            sensor = f"tram{time.monotonic_ns()}"
            if nodes[cut].write("x", f"{sensor},2024-03-05T08:00:00Z,52.5,13.4,1\n").status == 200:
                due.add(sensor)
        for node in nodes:
            if not CONTROL:
                node.erase_voucher(copy_too=False)
            node.start()
        if not until(lambda: all(node.ready() for node in nodes), 120):
            return True, "they do not heal"
        for node in nodes:
            export = node.must("GET", "/v1/datasets/x/readings").text
            if lost := due - {line.split(",")[0] for line in export.splitlines()}:
                return True, f"{node} lacks {len(lost)} of {len(due)} readings"
    require("an acknowledged write", lambda: bool(due), 1)
    return False, f"all have the {len(due)} readings"


run(trial)

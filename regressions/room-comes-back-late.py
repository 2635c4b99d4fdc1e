"""Deleting a dataset from full disks must free its room. So the nodes must not keep the deleted segments mapped.

The control makes the room by deleting a file that is not Gridfold's.
"""
import itertools
import time

from harness.cluster import Cluster
from harness.load import readings
from harness.trial import CONTROL, NoTrial, Verdict, run, shell, until

PATIENCE_SECONDS = 60


def trial() -> Verdict:
    cluster = Cluster()
    for node in cluster.nodes:
        node.mount_small_disk("400m")
        shell(f"fallocate -l 80m {node.disk}/other")
    nodes = cluster.start()
    began = last_taken = time.monotonic()
    for node in itertools.cycle(nodes):
        reply = node.write("speed", readings(20_000))
        if reply.status != 429 or "disk" not in reply.text:
            last_taken = time.monotonic()
        elif time.monotonic() > last_taken + 8:
            break
        if time.monotonic() > began + 200:
            raise NoTrial("the disks did not fill")

    if CONTROL:
        for node in nodes:
            (node.disk / "other").unlink()
    else:
        nodes[0].must("DELETE", "/v1/datasets/speed")
    back = until(lambda: nodes[1].write("speed", readings(100)).status == 200 and min(n.free_bytes() for n in nodes) > 280 << 20,
                 PATIENCE_SECONDS)
    return not back, f"within {PATIENCE_SECONDS} s, the room and the writes {'came' if back else 'did not come'} back"


run(trial, isolated=True)

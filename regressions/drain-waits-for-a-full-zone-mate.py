"""The drain of a full node, which the status advises, must end while three other machines have room.

Both nodes of one zone are full, and hold a dataset that is no longer written. The control fills only the drained one.
"""
import time

from harness.cluster import Cluster
from harness.load import readings
from harness.trial import CONTROL, Verdict, require, run, shell, until


def trial() -> Verdict:
    cluster = Cluster("abcde", "512m", ["checkpoint=3s"])
    for node, zone in zip(cluster.nodes, "12312"):
        node.options = ["--zone", f"z{zone}"]
        node.mount_small_disk("900m")
    a, b, _, d, _ = cluster.start()
    b.store("old", readings(1000))
    cluster.await_seals()
    time.sleep(12)
    leaver = a if "a" in cluster.status()["tiles"][0]["replicas"] else d
    for node in [leaver] if CONTROL else [a, d]:
        shell(f"fallocate -l {node.free_bytes() - (100 << 20)} {node.disk}/other")
        require("the advice to drain", lambda: f"disk of {node} is nearly full" in str(cluster.status()["warnings"]), 30)
    b.must("POST", f"/v1/nodes/{leaver}/drain")

    def health() -> str:
        return next(str(node["health"]) for node in cluster.status()["nodes"] if node["name"] == leaver.name)

    drained = until(lambda: health() == "drained", 70)
    return not drained, f"{leaver} is {health()}; {cluster.status()['warnings']}"


run(trial, isolated=True)

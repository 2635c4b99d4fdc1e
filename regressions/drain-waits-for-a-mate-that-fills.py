"""A drain must end if only the rest of its zone has no room, even if that room went after the copy was planned.

The zone mate's disk fills to just above its reserve. In the control it does so before the drain.
"""
import time

from harness.cluster import Cluster
from harness.load import readings
from harness.trial import CONTROL, Verdict, run, shell, until

RESERVE = 256 << 20


def trial() -> Verdict:
    cluster = Cluster("abcde", "512m", ["checkpoint=3s", "give-up=5s", f"reserve-bytes={RESERVE}"])
    for node, zone in zip(cluster.nodes, "12312"):
        node.options = ["--zone", f"z{zone}"]
        node.mount_small_disk("900m")
    a, b, c, d, e = cluster.start()
    for _ in range(8):
        b.store("old", readings(50_000, 1_700_000_000_000))
    cluster.await_seals()
    time.sleep(10)
    pair = (b, e) if cluster.in_ledger("leader")[0] in (a, d) else (a, d)
    leaver, mate = pair if pair[0].name in cluster.status()["tiles"][0]["replicas"] else pair[::-1]

    def fill() -> None:
        shell(f"fallocate -l {mate.free_bytes() - RESERVE - (400 << 10)} {mate.disk}/other")

    if CONTROL:
        fill()
        time.sleep(3)
    mate.pause()  # This only widens the moment between the plan and the copy.
    c.must("POST", f"/v1/nodes/{leaver}/drain")
    if not CONTROL:
        fill()
    time.sleep(0.3)
    mate.resume()

    def health() -> str:
        return next(str(node["health"]) for node in cluster.status()["nodes"] if node["name"] == leaver.name)

    drained = until(lambda: health() == "drained", 90)
    status = cluster.status()
    tile = {key: status["tiles"][0][key] for key in ("healthy", "incoming")}
    return not drained, f"{leaver} is {health()}; {tile}; {status['warnings']}"


run(trial, isolated=True)

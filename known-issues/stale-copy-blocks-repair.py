"""A node that returns must become ready. Its outdated copy of a tile stays, and takes the room that a new one needs.

Node c is given up, and returns with its own disk. That has the tile, and room for two thirds of it again, well above
the reserve. The control leaves room for the tile three times over.
"""
import time

from harness.cluster import Cluster
from harness.load import readings
from harness.trial import CONTROL, NoTrial, Verdict, require, run, shell, until


def trial() -> Verdict:
    cluster = Cluster("abc", "512m", ["reserve-bytes=2m", "give-up=5s", "checkpoint=4s"])
    a, _, c = cluster.nodes
    c.mount_small_disk("200m")
    cluster.start()
    for _ in range(30):
        a.store("speed", readings(20_000))
        time.sleep(0.7)
    require("a trim", lambda: not cluster.status()["buffer_bytes"], 40)
    time.sleep(3)
    c.stop()
    a.store("speed", readings(10))
    require("a trim without c", lambda: not cluster.status()["buffer_bytes"], 40)

    size = sum(file.stat().st_size for file in c.dir.rglob("*") if file.is_file())
    if size > 1.3 * sum(file.stat().st_size for file in (a.dir / "tiles").rglob("*") if file.is_file()):
        raise NoTrial("c's folder holds much more than the tile")
    shell(f"fallocate -l {c.free_bytes() - (3 * size if CONTROL else 2 * size // 3)} {c.disk}/other")
    c.start()
    healed = until(cluster.healthy, 60)
    return not healed, f"c is {'' if healed else 'not '}ready within 60 s, with {c.free_bytes() >> 20} MiB free and a reserve of 2"


run(trial, isolated=True)

"""A healthy, idle cluster with `down=30s` must allow a stop. The control has the default."""
import time

from harness.cluster import Cluster
from harness.trial import CONTROL, Verdict, require, run


def trial() -> Verdict:
    cluster = Cluster(memory="384m", settings=[] if CONTROL else ["down=30s"])
    cluster.start()
    require("health", cluster.healthy, 90)
    [leader] = cluster.in_ledger("leader")
    obstacles = []
    for _ in range(3):
        time.sleep(15)
        obstacles.append(leader.must("GET", f"/v1/nodes/{leader}/may-stop").json()["obstacles"])
    return any(obstacles), str(obstacles)


run(trial, isolated=True)

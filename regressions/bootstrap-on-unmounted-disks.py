"""`bootstrap` must not found a second, empty cluster on founders whose machines still remember the first.

In the control their disks are mounted.
"""
from harness.cluster import Cluster
from harness.load import readings
from harness.trial import CONTROL, Verdict, run, until


def trial() -> Verdict:
    cluster = Cluster(memory="512m")
    a, _, _ = cluster.start()
    a.store("speed", readings(1000))
    for node in cluster.nodes:
        node.stop()
    for node in cluster.nodes:
        if not CONTROL:
            node.dir.rename(node.disk / "earlier")
        node.start()
    until(lambda: a.call("POST", "/v1/bootstrap").status == 200 or a.ready(), 60)
    until(a.ready, 30)
    status = a.query("speed").status
    return status == 404, f"a query of the 1,000 readings gets {status}"


run(trial)

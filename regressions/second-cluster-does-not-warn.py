"""A cluster that was founded by mistake must warn once a node of the first one calls it, in its status and its logs.

In the control that node is a founder, c, which returns to its earlier folder.
"""
import shutil
import time

from harness.cluster import Cluster
from harness.load import readings
from harness.trial import CONTROL, Verdict, require, run


def trial() -> Verdict:
    cluster = Cluster("abcd", memory="512m")
    a, b, c, d = cluster.start()
    a.store("speed", readings(1000))
    for node in cluster.nodes:
        node.stop()
    for node in a, b, c:  # Their disks are not mounted.
        node.dir.rename(node.disk / "earlier")
        node.start()
    require("the founding", lambda: a.call("POST", "/v1/bootstrap?replace=any").status == 200 or a.ready(), 120)
    a.store("speed", readings(1))
    old = c if CONTROL else d
    if CONTROL:
        c.stop()
        shutil.rmtree(c.dir)
        (c.disk / "earlier").rename(c.dir)
    old.start()
    require("a meeting", lambda: "ignores a node" in old.log.read_text(), 60)
    time.sleep(20)
    warnings = a.must("GET", "/v1/status").json()["warnings"]
    logged = [node for node in (a, b) if "ignores a node" in node.log.read_text()]
    return not (logged and any("ignores a node" in warning for warning in warnings)), (
        f"it counts {a.query('speed').json()['windows'][0]['count']} reading; its status warns of {warnings}; logs that warn: {logged}")


run(trial)

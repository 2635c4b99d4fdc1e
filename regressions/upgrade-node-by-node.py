"""Three nodes of the last release are upgraded one at a time under a feed, and then all restart.

Every write must be acknowledged in the end, and every running node must then count exactly what was sent.
In the control they begin with this release.
"""
import signal

from harness import releases
from harness.cluster import Cluster, Node
from harness.load import readings
from harness.trial import CONTROL, GRIDFOLD, Verdict, repeat, require, run

ROWS = 500


def trial() -> Verdict:
    cluster = Cluster(memory="512m", settings=["checkpoint=2s"])
    for node in cluster.nodes:
        node.launcher = GRIDFOLD if CONTROL else releases.launcher("0.6.0")
    nodes = cluster.start()
    sent: list[str] = []
    acknowledged: list[str] = []
    wrong: list[str] = []

    def write() -> None:
        if len(sent) == len(acknowledged):
            sent.append(readings(ROWS))
        if any(node.write("speed", sent[-1]).status == 200 for node in nodes[len(sent) % 3:] + nodes):
            acknowledged.append(sent[-1])

    def check(node: Node) -> None:
        least = len(acknowledged)
        count = node.must("GET", "/v1/datasets/speed/aggregate").json()["windows"][0]["count"]
        if count % ROWS or not least <= count // ROWS <= len(sent):
            wrong.append(f"{node} counted {count} after {least} writes of {ROWS}")

    def go_on() -> None:
        goal = len(acknowledged) + 20
        require("the feed to go on", lambda: len(acknowledged) >= goal, 90)
        for node in filter(Node.alive, nodes):
            check(node)

    stop = repeat(write, 0.1)
    go_on()
    for node in nodes:
        node.stop(signal.SIGTERM)
        go_on()
        node.launcher = GRIDFOLD
        node.start()
        require(f"{node} to be ready", node.ready, 120)
        go_on()
    require("a healthy cluster", cluster.healthy, 120)
    stop()
    for node in nodes:
        node.stop()
    for node in nodes:
        node.start()
    require("ready nodes", lambda: all(node.ready() for node in nodes), 120)
    for node in nodes:
        check(node)
    return bool(wrong), "; ".join(wrong) or f"all counted the {len(acknowledged)} writes at each step"


run(trial)

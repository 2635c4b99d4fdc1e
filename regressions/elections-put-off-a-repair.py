"""A dead node must be given up after `give-up`, and its tile copied elsewhere, even if the leader changes meanwhile.

One node of five is killed. The leader is then paused for 2 s, at two thirds of `give-up` apart. The control pauses a follower in its place.
"""
import os
import time

from harness.cluster import Cluster
from harness.load import Feed, readings
from harness.trial import CONTROL, NoTrial, Verdict, require, run

GIVE_UP = int(os.environ.get("GIVE_UP", 24))


def trial() -> Verdict:
    cluster = Cluster("abcde", memory="512m", settings=[f"give-up={GIVE_UP}s"])
    a, *_ = cluster.start()
    a.store("speed", readings(100))
    require("five members", cluster.healthy, 90)
    replicas = cluster.status()["tiles"][0]["replicas"]
    victim = next(node for node in cluster.in_ledger("member") if node.name in replicas)
    Feed([node for node in cluster.nodes if node is not victim], rows=100, pause=0.2)
    victim.stop()
    killed, leaders, health = time.monotonic(), [], ""
    for turn in range(1, 7):
        while time.monotonic() < killed + turn * GIVE_UP * 2 / 3:
            status = cluster.status()
            health = next(node["health"] for node in status["nodes"] if node["name"] == victim.name)
            if health not in ("up", "down"):
                return False, f"it was {health} after {time.monotonic() - killed:.0f} s"
            time.sleep(0.5)
        leader = require("a leader", lambda: cluster.in_ledger("leader"), 20)[0]
        leaders.append(leader)
        paused = next(node for node in cluster.in_ledger("member") if node is not victim) if CONTROL else leader
        paused.pause()
        time.sleep(2)
        paused.resume()
    if not CONTROL and len(set(leaders)) < 2:
        raise NoTrial("the leader never changed")
    copies = [tile["healthy"] for tile in status["tiles"]]
    return True, f"after 4 times give-up it is only {health}; the leaders were {leaders}, and the healthy copies are {copies}"


run(trial)

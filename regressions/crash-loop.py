"""A node that dies at every start must lose its vote and its copies, like one that stays down.

It is killed once it has joined, and started 2 s later, as deploy/gridfold.service does. In the control it stays down.
"""
import time

from harness.cluster import Cluster
from harness.load import Feed, readings
from harness.trial import CONTROL, NoTrial, Verdict, repeat, run, until

GIVE_UP = 30


def trial() -> Verdict:
    cluster = Cluster("abcd", memory="512m", settings=[f"give-up={GIVE_UP}s"])
    a, *_ = cluster.start()
    a.store("speed", readings(100))
    replicas = cluster.status()["tiles"][0]["replicas"]
    other, victim = sorted(cluster.in_ledger("member"), key=lambda node: node.name in replicas)
    sound = [node for node in cluster.nodes if node not in (victim, other)]
    Feed(sound, rows=100, pause=0.2)
    victim.stop()

    def crash() -> None:
        joins = victim.log.read_text().count("joined its cluster")
        victim.start()
        until(lambda: victim.log.read_text().count("joined its cluster") > joins, 10)
        victim.stop()

    if not CONTROL:
        repeat(crash, 2)
    time.sleep(3 * GIVE_UP)
    if not CONTROL and victim.log.read_text().count("joined its cluster") < 8:
        raise NoTrial("the starts were so slow that silence alone may have told")
    status = sound[0].must("GET", "/v1/status").json()
    role = next(node["ledger"] for node in status["nodes"] if node["name"] == victim.name)
    copies = sum(victim.name in tile["replicas"] for tile in status["tiles"])
    return role != "none" or copies > 0, f"after 3 times give-up its role in the ledger is {role}, and it has {copies} copies"


run(trial)

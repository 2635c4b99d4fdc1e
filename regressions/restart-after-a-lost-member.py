"""Of five machines, a member is lost and another restarts half a minute later. Service goes on."""
import time

from harness.cluster import Cluster
from harness.load import readings
from harness.trial import Verdict, require, run, until


def trial() -> Verdict:
    cluster = Cluster("abcde", "384m")
    nodes = cluster.start()
    nodes[0].store("speed", readings(100))
    require("a healthy cluster", cluster.healthy, 60)
    lost, restarted = cluster.in_ledger("member")[:2]
    left = [node for node in nodes if node is not lost]
    lost.stop()
    time.sleep(30)  # Three nodes would have dropped it by now, and would bear the restart.
    restarted.stop()
    restarted.start()

    def serves() -> bool:
        return all(node.ready() for node in left) and all(node.query("speed").status == 200 for node in left)

    began = time.monotonic()
    if until(serves, 75):
        return False, f"{lost} was lost and {restarted} restarted. {left} served after {time.monotonic() - began:.0f} s"
    return True, (f"{lost} was lost and {restarted} restarted. {time.monotonic() - began:.0f} s later,"
                  f" the queries of {left} got {[node.query('speed').status for node in left]}")


run(trial)

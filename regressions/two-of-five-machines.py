"""When two of five machines are lost for good, the leader's and another member's, the other three go on."""
import random
import shutil
import time

from harness.cluster import Cluster
from harness.load import readings
from harness.trial import Verdict, require, run, until

GIVE_UP = 10


def trial() -> Verdict:
    cluster = Cluster("abcde", "384m", [f"give-up={GIVE_UP}s", "drop-voter=6s"])
    nodes = cluster.start()
    for _ in range(20):
        random.choice(nodes).store("speed", readings(100))
    require("a healthy cluster", cluster.healthy, 60)
    lost = cluster.in_ledger("leader") + cluster.in_ledger("member")[:1]
    left = [node for node in nodes if node not in lost]
    for node in lost:
        node.process.kill()
    for node in lost:
        node.process.wait()
        shutil.rmtree(node.dir)

    def serves() -> bool:
        replies = [node.query("speed") for node in left]
        return (all(reply.status == 200 and reply.json()["windows"][0]["count"] == 2000 for reply in replies)
                and left[0].write("other", readings(1)).status == 200)

    began = time.monotonic()
    if until(serves, 3 * GIVE_UP):
        return False, f"{lost} were lost, and {left} served all readings and took a write after {time.monotonic() - began:.0f} s"
    for node in lost:
        node.start()
    if until(serves, 3 * GIVE_UP):
        return True, f"{lost} were lost, and {left} served only once those names ran again"
    return True, (f"{lost} were lost. {left} served nothing for {time.monotonic() - began:.0f} s, nor with those names on empty folders:"
                  f" {left[0].query('speed').text.strip()}")


run(trial)

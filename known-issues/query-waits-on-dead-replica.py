"""With one node dead, the others must answer every query. One that finds a new tile absent on both waits for the dead one.

Dashboards ask for a total while the retention is lengthened 100 times, which makes a tile each time. The control kills no node.
"""
import random
import time
from collections import Counter

from harness.cluster import Cluster
from harness.load import readings
from harness.trial import CONTROL, Verdict, repeat, run


def trial() -> Verdict:
    cluster = Cluster(warm_up=True)
    cluster.start()
    [leader], [other, victim] = cluster.in_ledger("leader"), cluster.in_ledger("member")
    leader.store("speed", readings(100))
    leader.retain("speed", 1)
    if not CONTROL:
        victim.stop()
    time.sleep(25)  # The ledger drops it.

    statuses: list[int] = []
    stop = repeat(lambda: statuses.append(random.choice([leader, other]).query("speed").status), 0.01, threads=8)
    time.sleep(3)
    for days in range(2, 102):
        leader.retain("speed", days)
        time.sleep(0.25)
    stop()
    return set(statuses) != {200}, f"queries got {dict(Counter(statuses))}"


run(trial)

"""Four sound members of five must serve with no operator, though three have moved.

All five stop. The three founders get new addresses, come back first and take writes. Then all but c are started again,
d and e at their old addresses. No folder has been copied. In the control no address changes.
"""
from harness.cluster import Cluster, address
from harness.histories import count, start, write
from harness.trial import CONTROL, Verdict, require, run, until


def trial() -> Verdict:
    cluster = Cluster("abcde", "512m")
    a, b, c, d, e = cluster.start()
    require("five members", cluster.healthy, 90)
    due = write(a, 5)
    for node in cluster.nodes:
        node.process.kill()
    for node in cluster.nodes:
        node.process.wait()
    for number, node in enumerate(() if CONTROL else (a, b, c), start=51):
        node.host = address(number)
    start(a, b, c)
    due += write(a, 2)
    require("d and e to be members still", lambda: {d, e} <= set(cluster.in_ledger("member")), 1)
    for node in (a, b, c):
        node.stop()
    for node in (a, b, d, e):
        node.start()
    found = until(lambda: count(d), 45)
    return found != due, f"with four of five running, d counts {found} of {due}, and says {d.call('GET', '/readyz').text}"


run(trial)

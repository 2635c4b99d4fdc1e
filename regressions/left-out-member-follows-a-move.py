"""After a move that left two of five members out, /readyz must name a step that helps, and that step must lose nothing.

All five stop. The three founders get new addresses, come back first and take writes. Then all but c are started again,
d and e at their old addresses. They must wait, since two folders from a trial look the same. The third is lost, so the
operator gives d a new address too. In the control no address changes, and no step is needed.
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
    if not CONTROL:
        if not until(lambda: "give d a new address" in d.call("GET", "/readyz").text, 30):
            return True, f"d says {d.call('GET', '/readyz').text}"
        d.stop()
        d.host, d.seeds = address(54), [a]
        d.start()
    found = [until(lambda: count(d), 45), until(lambda: count(e), 15)]
    return found != [due, due], f"d and e count {found} of {due}, and d says {d.call('GET', '/readyz').text}"


run(trial)

"""deploy/nginx.conf must not send a write to a second node seconds after its client has gone, and after a later deletion.

A node is paused for 6 s. The control pauses nothing. Needs nginx.
"""
import time

from harness.cluster import HEADER, Cluster, admin_cut, call
from harness.load import readings
from harness.proxy import PROXY, start_nginx
from harness.trial import CONTROL, NoTrial, Verdict, require, run


def trial() -> Verdict:
    cluster = Cluster(memory="512m")
    nodes, proxy, folder = cluster.start(), PROXY, cluster.folder
    start_nginx(cluster)
    victim = cluster.in_ledger("member")[0]
    before = nodes[nodes.index(victim) - 1]

    def is_next() -> bool:
        status = call(proxy, "GET", "/healthz").status
        time.sleep(0.1)
        return status == 200 and f"{before.host}:" in (folder / "tries").read_text().splitlines()[-1]

    require("the victim's turn", is_next, 20)
    if not CONTROL:
        victim.pause()
    write = call(proxy, "POST", "/v1/datasets/speed/readings", HEADER + readings(7), kind="text/csv", timeout=1).status
    seen = admin_cut(before.call("GET", "/healthz"))
    if call(proxy, "DELETE", "/v1/datasets/speed", headers=seen).status != 200 or before.query("speed").status != 404:
        raise NoTrial("the deletion failed")
    time.sleep(5)
    victim.resume()
    time.sleep(4)
    [tries] = [line for line in (folder / "tries").read_text().splitlines() if line.startswith("POST")]
    after = before.query("speed").status
    return after == 200 and "502, 200" in tries, f"the write got {write}, the deletion 200, and a query then {after}; nginx: {tries}"


run(trial)

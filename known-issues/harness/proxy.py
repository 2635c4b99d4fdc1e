"""The shipped nginx in front of a cluster."""
import re
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from .cluster import HEADER, PORT, Cluster, address, call
from .load import readings
from .trial import CONTROL, HOME, Verdict, require, spawn

PROXY = address(99)


def start_nginx(cluster: Cluster, connections: int = 768) -> None:
    """One worker, by default with as many connections as Debian's. It logs each request's tries to the cluster's folder."""
    folder = cluster.folder
    shipped = (HOME / "deploy/nginx.conf").read_text().replace("127.0.0.1:8080", f"{PROXY}:{PORT}")
    shipped = re.sub(r"127\.0\.0\.1:840(\d)", lambda found: f"{cluster.nodes[int(found[1])].host}:{PORT}", shipped)
    temporary = "".join(f"{kind}_temp_path {folder}/{kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (folder / "nginx.conf").write_text(
        f"daemon off; master_process off; pid {folder}/pid; events {{ worker_connections {connections}; }} http {{ {temporary}"
        " log_format tries '$request_method $upstream_addr $upstream_status after $request_time s';"
        f" access_log {folder}/tries tries;\n{shipped} }}")
    spawn(["nginx", "-e", "stderr", "-c", folder / "nginx.conf"], folder / "nginx.log")
    cluster.nodes[0].store("speed", readings(10))
    require("nginx", lambda: call(PROXY, "GET", "/readyz").status == 200, 10)


def brief_clients(queries: bool) -> Verdict:
    """Five requests a second for 90 s, beside a paused member. They are writes, or with queries every second one is."""
    patience = 15 if CONTROL else 5
    cluster = Cluster(memory="512m")
    cluster.start()
    start_nginx(cluster)
    cluster.in_ledger("member")[0].pause()

    def request(number: int) -> int:
        if queries and number % 2:
            return call(PROXY, "GET", "/v1/datasets/speed/aggregate", timeout=patience).status
        return call(PROXY, "POST", "/v1/datasets/speed/readings", HEADER + readings(10), kind="text/csv", timeout=patience).status

    with ThreadPoolExecutor(100) as pool:
        replies = []
        for number in range(90 * 5):
            replies.append(pool.submit(request, number))
            time.sleep(0.2)
    late = Counter(reply.result() for reply in replies[70 * 5:])
    return late[200] < 0.9 * late.total(), (
        f"statuses (0 is no reply in {patience} s): {dict(Counter(reply.result() for reply in replies))}, from 70 s on: {dict(late)}")

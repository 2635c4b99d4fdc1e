"""Behind deploy/nginx.conf, a paused node must not fail a third of the requests of clients that wait 5 s.

In the control they wait 15 s. Needs nginx.
"""
import re
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import HEADER, PORT, Cluster, address, call
from harness.load import readings
from harness.trial import CONTROL, HOME, Verdict, require, run, spawn

PATIENCE = 15 if CONTROL else 5
SECONDS = 90


def trial() -> Verdict:
    cluster = Cluster(memory="512m")
    nodes, proxy, folder = cluster.start(), address(99), cluster.folder
    shipped = (HOME / "deploy/nginx.conf").read_text().replace("127.0.0.1:8080", f"{proxy}:{PORT}")
    shipped = re.sub(r"127\.0\.0\.1:840(\d)", lambda found: f"{nodes[int(found[1])].host}:{PORT}", shipped)
    temporary = "".join(f"{kind}_temp_path {folder}/{kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (folder / "nginx.conf").write_text(
        f"daemon off; master_process off; pid {folder}/pid; events {{}} http {{ access_log off; {temporary}\n{shipped} }}")
    spawn(["nginx", "-e", "stderr", "-c", folder / "nginx.conf"], folder / "nginx.log")
    nodes[0].store("speed", readings(10))
    require("nginx", lambda: call(proxy, "GET", "/readyz").status == 200, 10)
    victim = cluster.in_ledger("member")[0]
    victim.pause()

    def request(number: int) -> int:
        if number % 2:
            return call(proxy, "GET", "/v1/datasets/speed/aggregate", timeout=PATIENCE).status
        return call(proxy, "POST", "/v1/datasets/speed/readings", HEADER + readings(10), kind="text/csv", timeout=PATIENCE).status

    with ThreadPoolExecutor(100) as pool:
        replies = []
        for number in range(SECONDS * 5):
            replies.append(pool.submit(request, number))
            time.sleep(0.2)
    late = Counter(reply.result() for reply in replies[70 * 5:])
    return late[200] < 0.9 * late.total(), (
        f"statuses (0 is no reply in {PATIENCE} s): {dict(Counter(reply.result() for reply in replies))}, from 70 s on: {dict(late)}")


run(trial)

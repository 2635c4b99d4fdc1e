"""Behind deploy/nginx.conf, one node that is cut off must not fail queries. Nothing there heeds its 503s or its /readyz.

Node c starts again with peer addresses where nobody listens. The control asks the other two directly.
"""
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import PEER_PORT, PORT, Cluster, address, call
from harness.load import readings
from harness.trial import CONTROL, HOME, NoTrial, Verdict, cleanup, require, run, spawn


def start_nginx(cluster: Cluster, host: str) -> None:
    """Runs the file as it is, but for its addresses."""
    site, folder = (HOME / "deploy/nginx.conf").read_text().replace("127.0.0.1:8080", f"{host}:{PORT}"), cluster.folder
    for i, node in enumerate(cluster.nodes):
        site = site.replace(f"127.0.0.1:{8400 + i}", f"{node.host}:{PORT}")
    paths = "".join(f"{kind}_temp_path {folder}/{kind};\n" for kind in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"])
    (folder / "nginx.conf").write_text(f"daemon off; pid {folder}/nginx.pid; events {{}}\nhttp {{\naccess_log off;\n{paths}{site}}}\n")
    folder.chmod(0o755)
    nginx = spawn(["/usr/sbin/nginx", "-e", "stderr", "-c", folder / "nginx.conf"], folder / "nginx.log")
    # Its workers would outlive a kill.
    cleanup.callback(nginx.wait)
    cleanup.callback(nginx.terminate)
    require("nginx", lambda: call(host, "GET", "/healthz").status == 200, 10)


def trial() -> Verdict:
    cluster, front, nowhere = Cluster(memory="768m"), address(100), f"{address(101)}:{PEER_PORT}"
    a, b, c = cluster.start()
    start_nginx(cluster, front)
    a.store("speed", readings(1))
    c.stop(signal.SIGTERM)
    c.options += ["--peer-address", f"a={nowhere},b={nowhere}"]
    # Nor can the others reach it.
    c.peer_port += 1
    c.start()
    require("c to listen", lambda: c.call("GET", "/readyz").status == 503, 60)
    time.sleep(15)

    hosts = [a.host, b.host] * 75 if CONTROL else [front] * 150
    with ThreadPoolExecutor(10) as pool:
        statuses = Counter(pool.map(lambda host: call(host, "GET", "/v1/datasets/speed/aggregate").status, hosts))
    if c.call("GET", "/readyz").status != 503:
        raise NoTrial("c is not cut off")
    return statuses[200] < 140, f"15 s after one node's /readyz began to give 503, queries got {dict(statuses)}"


run(trial)

"""A member whose certificate has ended must not stay `up`, so that another that restarts is dropped in its place.

In the control the new certificate lasts a day. Needs openssl and faketime.
"""
import http.client
import json
import signal
import ssl
import time

from harness.cluster import PORT, Cluster, Node
from harness.trial import CONTROL, GRIDFOLD, Verdict, require, run, shell, until


def trial() -> Verdict:
    cluster = Cluster(memory="512m")
    a, b, c = cluster.nodes
    secrets = cluster.folder / "secrets"
    shell(f"{GRIDFOLD} init --dir {secrets} " + " ".join(f"{node}={node.host}" for node in cluster.nodes))
    token = {"Authorization": f"Bearer {(secrets / 'admin.token').read_text().strip()}"}

    def ask(node: Node, method: str, path: str) -> str:
        """Gives the body of a 200, or nothing."""
        try:
            link = http.client.HTTPSConnection(node.host, PORT, timeout=8, context=ssl.create_default_context(cafile=secrets / "ca.pem"))
            link.request(method, path, headers=token)
            reply = link.getresponse()
            return reply.read().decode() + " " if reply.status == 200 else ""
        except (OSError, http.client.HTTPException):
            return ""

    def states() -> dict[str, str]:
        status = json.loads(require("a status", lambda: ask(a, "GET", "/v1/status"), 30))
        return {node["name"]: f"{node['health']}/{node['ledger']}" for node in status["nodes"]}

    for node in cluster.nodes:
        node.options = ["--security", str(secrets / "nodes" / node.name)]
        node.start()
    require("the founding", lambda: ask(a, "POST", "/v1/bootstrap") or ask(a, "GET", "/readyz"), 120)
    require("ready nodes", lambda: all(ask(node, "GET", "/readyz") for node in cluster.nodes), 120)
    ask(a, "PUT", "/v1/datasets/speed")
    shell(f"cd {secrets} && openssl req -new -key nodes/c/node.key -subj /CN=c -addext subjectAltName=IP:{c.host}"
          f" -addext extendedKeyUsage=serverAuth,clientAuth | faketime -f -{60 if CONTROL else 86_390}"
          " openssl x509 -req -copy_extensions copy -CA ca.pem -CAkey ca.key -days 1 -out new.pem && mv new.pem nodes/c/node.pem")
    require("the new certificate", lambda: "Took a new certificate" in c.log.read_text(), 8)
    time.sleep(20)
    before = states()
    b.stop(signal.SIGTERM)
    b.erase_voucher()
    b.start()
    ready = until(lambda: ask(b, "GET", "/readyz"), 70)
    return not ready, f"before b's restart {before}; b is ready: {bool(ready)}; then {states()}"


run(trial)

"""A secured cluster whose certificates all end. The client has its connection from before that."""
import http.client
import json
import ssl
import time

from harness.cluster import HEADER, PORT, Cluster, Node
from harness.load import readings
from harness.trial import CONTROL, GRIDFOLD, Verdict, require, shell, until


def crash_after_ends(apart: int, wait: int) -> Verdict:
    """Node c's certificate ends so many seconds before the others'. Node b crashes `wait` seconds after the first end."""
    cluster = Cluster(memory="512m")
    a, b, c = cluster.nodes
    secrets = cluster.folder / "secrets"
    shell(f"{GRIDFOLD} init --dir {secrets} " + " ".join(f"{node}={node.host}" for node in cluster.nodes) + " >/dev/null")
    headers = {"Authorization": f"Bearer {(secrets / 'admin.token').read_text().strip()}", "Content-Type": "text/csv"}
    tls = ssl.create_default_context(cafile=secrets / "ca.pem")
    links = {node: http.client.HTTPSConnection(node.host, PORT, timeout=20, context=tls) for node in cluster.nodes}

    def ask(node: Node, method: str, path: str, body: str | None = None) -> str:
        """Gives the body of a 200, or nothing."""
        try:
            links[node].request(method, path, body, headers)
            reply = links[node].getresponse()
            text = reply.read().decode()
            return text + " " if reply.status == 200 else ""
        except (OSError, http.client.HTTPException):
            links[node].close()
            return ""

    def write() -> bool:
        return bool(ask(a, "POST", "/v1/datasets/speed/readings", HEADER + readings(10)))

    for node in cluster.nodes:
        node.options = ["--security", str(secrets / "nodes" / node.name)]
        node.start()
    require("the founding", lambda: ask(a, "POST", "/v1/bootstrap") or ask(a, "GET", "/readyz"), 120)
    require("ready nodes", lambda: all(ask(node, "GET", "/readyz") for node in cluster.nodes), 120)
    require("a write", write, 30)
    end = time.time() + 10
    for node in cluster.nodes:
        start = time.strftime("%F %T", time.gmtime(end - 86_400 + (0 if CONTROL or node is c else apart)))
        shell(f"cd {secrets} && openssl req -new -key nodes/{node}/node.key -subj /CN={node} -addext subjectAltName=IP:{node.host}"
              f" -addext extendedKeyUsage=serverAuth,clientAuth | TZ=UTC faketime -f '{start}' openssl x509 -req"
              f" -copy_extensions copy -CA ca.pem -CAkey ca.key -days 1 -out new.pem 2>/dev/null && mv new.pem nodes/{node}/node.pem")
    require("the new certificates", lambda: all("Took a new certificate" in node.log.read_text() for node in cluster.nodes), 8)
    while time.time() < end + wait:
        write()
        time.sleep(1)
    require("a write after the ends", write, 30)
    status = json.loads(require("a status", lambda: ask(a, "GET", "/v1/status"), 30))
    states = {node["name"]: f"{node['health']}/{node['ledger']}" for node in status["nodes"]}
    named = any("certificate of node c" in warning for warning in status["warnings"])
    b.stop()
    served = until(write, 30)
    shell(f"{GRIDFOLD} init --dir {secrets} a={a.host} c={c.host} >/dev/null")
    renewed = until(write, 30)
    return not served, (f"before b's crash {states}, and the status names c's certificate: {named}; "
                        f"a write is taken within 30 s of the crash: {served}; within 30 s of renewing a and c: {renewed}")

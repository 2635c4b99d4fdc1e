"""A client may shut its sending side right after a request. Over TLS it then gets no reply.

It sends a request and TLS's close_notify at once. In the control it sends only the request.
"""
import socket
import ssl

from harness.cluster import PORT, Cluster
from harness.trial import CONTROL, GRIDFOLD, Verdict, require, run, shell


def trial() -> Verdict:
    cluster = Cluster("a", memory="512m")
    [node], secrets = cluster.nodes, cluster.folder / "secrets"
    shell(f"{GRIDFOLD} init --dir {secrets} a={node.host}")
    cluster.options += ["--security", f"{secrets}/nodes/a"]
    node.start()
    token = (secrets / "admin.token").read_text().strip()

    def status(request: str, half_close: bool = False) -> bytes:
        incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        tls = ssl.create_default_context(cafile=secrets / "ca.pem").wrap_bio(incoming, outgoing, server_hostname=node.host)
        sent = False
        try:
            with socket.create_connection((node.host, PORT), 30) as plain:
                while True:
                    try:
                        if not sent:
                            tls.write(f"{request} HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
                            sent = True
                            if half_close:
                                tls.unwrap()
                        return tls.read(12)[9:]
                    except ssl.SSLWantReadError:
                        plain.sendall(outgoing.read())
                        if not (received := plain.recv(65_536)):
                            return b""
                        incoming.write(received)
        except OSError:
            return b""

    require("the founding", lambda: status("POST /v1/bootstrap") == b"200" or status("GET /readyz") == b"200", 120)
    require("a ready node", lambda: status("GET /readyz") == b"200", 120)
    unanswered = sum(not status("GET /v1/datasets", not CONTROL) for _ in range(10))
    return unanswered > 0, f"{unanswered} of 10 requests got no reply"


run(trial)

"""A flood of TLS handshakes at a node with one core. Three processes repeat one ClientHello, which costs them no cryptography."""
import collections
import contextlib
import http.client
import itertools
import multiprocessing
import os
import socket
import ssl
import struct
import subprocess
import time

from harness.cluster import PORT, Cluster, address
from harness.trial import CONTROL, GRIDFOLD, NoTrial, Verdict, cleanup, require

# What deploy/nginx.conf allows for a connection.
PATIENCE_SECONDS = 2
SECONDS = 10
OPEN_EACH = 3000
IP_BIND_ADDRESS_NO_PORT = 24


def client_hello() -> bytes:
    out = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), out, server_hostname="node").do_handshake()
    return out.read()


def flood(sources: list[str], host: str, cores: list[int]) -> None:
    os.sched_setaffinity(0, cores)
    hello, end = client_hello(), time.monotonic() + SECONDS
    opened: collections.deque[socket.socket] = collections.deque()
    source = itertools.cycle(sources)
    while time.monotonic() < end:
        try:
            with contextlib.ExitStack() as failed:
                connection = failed.enter_context(socket.socket())
                connection.settimeout(0.02)
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                connection.setsockopt(socket.IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1)
                connection.bind((next(source), 0))
                connection.connect((host, PORT))
                connection.send(hello)
                failed.pop_all()
            opened.append(connection)
        except OSError:
            pass
        if len(opened) > OPEN_EACH:
            opened.popleft().close()


def trial(addresses: int) -> Verdict:
    """With no address of its own, the flood shares that of the probes."""
    own, *others = sorted(os.sched_getaffinity(0))
    if not others:
        raise NoTrial("it needs two cores")
    cluster = Cluster("a", memory="512m")
    [node] = cluster.nodes
    secrets = cluster.folder / "secrets"
    subprocess.run([GRIDFOLD, "init", "--dir", secrets, f"a={node.host}"], check=True, capture_output=True)
    tls = ssl.create_default_context(cafile=secrets / "ca.pem")
    token = {"Authorization": "Bearer " + (secrets / "admin.token").read_text().strip()}

    def served(method: str, path: str) -> bool:
        start = time.monotonic()
        connection = http.client.HTTPSConnection(node.host, PORT, timeout=PATIENCE_SECONDS, context=tls)
        with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
            connection.request(method, path, headers=token)
            return connection.getresponse().status == 200 and time.monotonic() - start < PATIENCE_SECONDS
        return False

    node.options = ["--security", str(secrets / "nodes/a")]
    node.start()
    require("the founding", lambda: served("POST", "/v1/bootstrap") or served("GET", "/readyz"), 120)
    require("a ready node", lambda: served("GET", "/readyz"), 120)
    subprocess.run(["taskset", "-acp", str(own), str(node.process.pid)], check=True, capture_output=True)
    sources = [address(9 + i) for i in range(addresses)] or ["0.0.0.0"]
    for _ in range(0 if CONTROL else 3):
        process = multiprocessing.Process(target=flood, args=(sources, node.host, others))
        process.start()
        cleanup.callback(process.join)
        cleanup.callback(process.kill)
    results, end = [], time.monotonic() + SECONDS
    while time.monotonic() < end:
        results += [served("GET", "/readyz"), served("GET", "/v1/datasets")]
        time.sleep(0.2)
    missed = results.count(False)
    return missed > 1, f"{missed} of {len(results)} probes and requests with a token were not served in {PATIENCE_SECONDS} s"

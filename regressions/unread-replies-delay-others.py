"""Clients that do not read their replies must not keep the others' requests past 5 s.

Two thousand ask for one of the map's scripts again and again, which needs no token. The control has twenty.
"""
import resource
import socket
import time

from harness.cluster import PORT, Cluster
from harness.load import readings
from harness.trial import CONTROL, Verdict, cleanup, repeat, run

SCRIPT = "/page/leaflet.js"


def trial() -> Verdict:
    files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (files, files))
    [node] = Cluster("a", "512m").start()
    node.store("speed", readings(1))
    node.must("GET", SCRIPT)
    node.must("GET", "/v1/datasets/speed/aggregate")
    waits: list[float] = []

    def ask() -> None:
        began = time.monotonic()
        node.call("GET", "/v1/datasets/speed/aggregate", timeout=25)
        waits.append(time.monotonic() - began)

    stop = repeat(ask, 0.1, threads=4)
    for _ in range(20 if CONTROL else 2000):
        deaf = cleanup.enter_context(socket.create_connection((node.host, PORT), 30))
        deaf.sendall(f"GET {SCRIPT} HTTP/1.1\r\nHost: {node.host}:{PORT}\r\n\r\n".encode() * 50)
    time.sleep(20)
    stop()
    return max(waits) > 5, f"the slowest of {len(waits)} other requests took {max(waits):.1f} s"


run(trial)

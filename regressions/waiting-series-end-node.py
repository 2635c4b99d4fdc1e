"""Legal requests must not end a node. A POST must hold no windows while it waits for its body.

Each client asks for a week of ten-minute windows in one circle, and its body follows its head by some seconds.
The control asks for one window.
"""
import collections
import contextlib
import socket
import time

from harness import cluster
from harness.trial import CONTROL, Verdict, cleanup, run

CLIENTS = 800
BODY = b'{"type":"Feature","properties":{"radius":500},"geometry":{"type":"Point","coordinates":[13.4,52.5]}}'


def trial() -> Verdict:
    node, = cluster.Cluster("a", "512m", founders=1).start()
    node.store("speed", "car,2025-03-04T08:00:10Z,52.5,13.4,30\n")
    times = "from=2025-03-01T00:00:00Z&to=2025-03-07T22:00:00Z" + ("" if CONTROL else "&window=10m&step=1m")
    path = f"/v1/datasets/speed/aggregate?{times}"
    node.must("POST", path, BODY.decode())
    head = f"POST {path} HTTP/1.1\r\nHost: {node.host}\r\nContent-Type: application/json\r\nContent-Length: {len(BODY)}\r\n\r\n"
    clients = []
    with contextlib.suppress(OSError):
        for _ in range(CLIENTS):
            clients.append(cleanup.enter_context(socket.create_connection((node.host, cluster.PORT), 20)))
            clients[-1].sendall(head.encode())
    time.sleep(5)
    for client in clients:
        with contextlib.suppress(OSError):
            client.sendall(BODY)
    got: collections.Counter[str] = collections.Counter()
    for client in clients:
        with contextlib.suppress(OSError):
            got[client.recv(12)[9:].decode() or "nothing"] += 1
    time.sleep(2)
    served = node.alive() and got["200"] + got["429"] + got["503"] == CLIENTS
    if served:
        node.must("POST", path, BODY.decode())
    return not served, f"the node {'runs' if node.alive() else 'has exited'}; {len(clients)} clients got {dict(got)}"


run(trial)

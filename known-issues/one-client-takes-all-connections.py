"""One client must not shut the others out. Connections are counted only for the node, and before any token is seen.

A client opens connections from one address, and sends half a request on each, until the node has no more. Another, from
another address, then asks a query. The control opens a hundred.
"""
import resource
import socket
import time

from harness.cluster import PORT, Cluster, address
from harness.load import readings
from harness.trial import CONTROL, NoTrial, Verdict, cleanup, run


def trial() -> Verdict:
    files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (files, files))
    [node] = Cluster("a", "512m").start()
    node.store("speed", readings(1))
    node.must("GET", "/v1/datasets/speed/aggregate")
    began = time.monotonic()
    for _ in range(100 if CONTROL else 5000):
        stalled = cleanup.enter_context(socket.create_connection((node.host, PORT), 10, (address(100), 0)))
        stalled.sendall(b"GET /healthz HTTP/1.1\r\n")
    reply = node.query("speed")
    if reply.status == 0 or reply.status == 200 and time.monotonic() > began + 9:
        raise NoTrial("the query got no reply, or came after the first connections had timed out")
    return reply.status != 200, f"another client's query got {reply.status} {reply.text.strip()[:120]}"


run(trial)

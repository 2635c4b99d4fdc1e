"""`--may-stop` must say no while another node answers its last requests, though that one's turn has ended.

The first node gets SIGTERM 27 s after its yes, and has a request to wait for. In the control it has none.
"""
import signal
import socket
import time

from harness.cluster import PORT, Cluster, Node
from harness.trial import CONTROL, Verdict, cleanup, require, run, until


def may_stop(asked: Node, leaver: Node) -> bool:
    reply = asked.call("GET", f"/v1/nodes/{leaver}/may-stop")
    return reply.status == 200 and not reply.json()["obstacles"]


def trial() -> Verdict:
    cluster = Cluster(memory="512m")
    cluster.start()
    require("a healthy cluster", cluster.healthy, 60)
    asked, = cluster.in_ledger("leader")
    first, second = (node for node in cluster.nodes if node is not asked)
    require("the first yes", lambda: may_stop(asked, first), 60)
    time.sleep(27)
    if not CONTROL:
        client = cleanup.enter_context(socket.create_connection((first.host, PORT)))
        client.sendall(b"POST /v1/datasets/x/readings HTTP/1.1\r\nHost: localhost\r\nContent-Type: text/csv\r\nContent-Length: 99\r\n\r\n")
        time.sleep(0.3)
    first.process.send_signal(signal.SIGTERM)
    time.sleep(2)
    twice = until(lambda: may_stop(asked, second), 6)
    return twice, f"while {first} was stopping, {second} got a yes: {twice}"


run(trial)

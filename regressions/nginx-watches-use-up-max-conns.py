"""Behind deploy/nginx.conf, a paused node must be passed over after 8 s, even while 400 watches are open.

nginx has 1,024 connections, as in nginx.org's own nginx.conf. The watches were opened while one node was down.
The control opens 300. Needs nginx.
"""
import socket
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import PORT, Cluster, call
from harness.proxy import PROXY, start_nginx
from harness.trial import CONTROL, NoTrial, Verdict, cleanup, require, run


def watch(_: int) -> None:
    client = cleanup.enter_context(socket.create_connection((PROXY, PORT), 20))
    client.sendall(b"GET /v1/datasets/speed/watch?window=10m&step=5s HTTP/1.1\r\nHost: localhost\r\n\r\n")
    if client.recv(4096)[9:12] != b"200":
        raise NoTrial("a watch was refused")


def trial() -> Verdict:
    cluster = Cluster(memory="512m")
    cluster.start()
    start_nginx(cluster, 1024)
    victim = cluster.in_ledger("member")[0]
    victim.stop()
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(watch, range(300 if CONTROL else 400)))
    victim.start()
    require("its return", victim.ready, 60)
    victim.pause()
    with ThreadPoolExecutor(50) as pool:
        replies = []
        for _ in range(45 * 5):
            replies.append(pool.submit(call, PROXY, "GET", "/v1/datasets/speed/aggregate", timeout=15))
            time.sleep(0.2)
    late = Counter(reply.result().status for reply in replies[25 * 5:])
    return late[200] < 0.9 * late.total(), f"statuses from 25 to 45 s after the pause (0 is no reply in 15 s): {dict(late)}"


run(trial)

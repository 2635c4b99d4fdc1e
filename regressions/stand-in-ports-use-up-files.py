"""Clients must leave a node half of its open files. The stand-in's listeners must not give them the other half.

A node with a limit of 4,096, the least at which it warms up, restarts under queries. 4,000 slow uploads go to its real port and
as many to the stand-in's, for clients and for peers, while its peers take writes to new datasets. In the control, all 8,000 go to
the real port. The script needs 10,000 open files.
"""
import contextlib
import itertools
import os
import socket
import time
from pathlib import Path

from harness.cluster import PEER_PORT, PORT, Cluster, Node
from harness.load import Feed, readings
from harness.trial import CONTROL, NoTrial, Verdict, cleanup, repeat, run

SPARE_PORTS = 8
UPLOAD = b"POST /v1/datasets/x/readings HTTP/1.1\r\nHost: localhost\r\nContent-Type: text/csv\r\nContent-Length: 100\r\n\r\n"


def await_spare_ports(node: Node) -> set[int]:
    own, end = Path(f"/proc/{node.process.pid}"), time.monotonic() + 70
    while time.monotonic() < end:
        with contextlib.suppress(OSError):
            files = {os.readlink(file) for file in (own / "fd").iterdir()}
            rows = (line.split() for table in ("tcp", "tcp6") for line in (own / "net" / table).read_text().splitlines())
            ports = {int(row[1][-4:], 16) for row in rows if row[3] == "0A" and f"socket:[{row[9]}]" in files} - {PORT, PEER_PORT}
            if len(ports) >= SPARE_PORTS:
                return ports
        time.sleep(0.03)
    raise NoTrial("the node did not warm up")


def trial() -> Verdict:
    cluster = Cluster(warm_up=True)
    cluster.nodes[2].prefix = ["prlimit", "--nofile=4096:4096"]
    a, _, c = cluster.start()
    Feed([a], 200, 0.1)
    repeat(lambda: a.query("speed"), 0.03)
    time.sleep(3)
    c.stop()
    c.start()
    real, spares = (c.host, PORT), [("127.0.0.1", port) for port in await_spare_ports(c)]
    numbers = itertools.count()
    repeat(lambda: a.write(f"other{next(numbers)}", readings(10)), 0.1)
    for target in [each for spare in spares for each in (real if CONTROL else spare, real)] * (4_000 // len(spares)):
        with contextlib.suppress(OSError):
            client = cleanup.enter_context(socket.socket())
            client.setblocking(False)
            client.connect_ex(target)
            client.send(UPLOAD)
    time.sleep(8)
    log = c.log.read_text()
    failures = log.count("Too many open files")
    last = [line[:300] for line in log.splitlines() if " ERROR " in line or (" WARN " in line and "open files" in line)][-1:]
    return failures > 0 or not c.alive(), f"'Too many open files' {failures} times; exit status {c.process.poll()}; {last}"


run(trial, isolated=True)

"""An export from sound nodes must finish. One that finds no rows for 60 s sends nothing, and the client gives it up.

Many small tiles and a slow link to the node that is asked stand in for a long history on slow disks. The control's link is quick.
"""
import contextlib
import queue
import socket
import subprocess
import threading
import time

from harness.cluster import PEER_PORT, PORT, Cluster, address
from harness.trial import CONTROL, GRIDFOLD, Verdict, repeat, require, run

TILES = 250


class Link:
    """A proxy that can delay the connections to a node that are made from some moment on."""

    def __init__(self, host: str, node: str) -> None:
        self.node, self.delay, self.marking = node, 0.0, False
        self.listener = socket.create_server((host, PEER_PORT))
        repeat(self.accept, 0)

    def accept(self) -> None:
        near = self.listener.accept()[0]
        with contextlib.suppress(OSError):
            far = socket.create_connection((self.node, PEER_PORT))
            for source, target in (near, far), (far, near):
                waiting: queue.Queue[tuple[float, bytes]] = queue.Queue()
                threading.Thread(target=self.take, args=(source, waiting, self.marking), daemon=True).start()
                threading.Thread(target=self.give, args=(target, waiting), daemon=True).start()

    def take(self, source: socket.socket, waiting: queue.Queue[tuple[float, bytes]], marked: bool) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                waiting.put((time.monotonic() + self.delay * marked, data))
        waiting.put((0, b""))

    def give(self, target: socket.socket, waiting: queue.Queue[tuple[float, bytes]]) -> None:
        with contextlib.suppress(OSError):
            while (piece := waiting.get())[1]:
                time.sleep(max(0, piece[0] - time.monotonic()))
                target.sendall(piece[1])
            target.shutdown(socket.SHUT_RDWR)


def trial() -> Verdict:
    cluster = Cluster("abcd", "512m", ["tile-max-rows=500", "tile-rows-per-second=200", "retile=500ms"])
    links = []
    for number, node in enumerate(cluster.nodes):
        node.host_name = address(100 + number)
        links.append(Link(node.host_name, node.host))
    *founders, far = cluster.nodes
    cluster.nodes = founders
    first, *_ = cluster.start()
    batches = iter(range(1_000_000))

    def feed() -> None:
        time_millis = int(time.time() * 1000) + next(batches)
        first.write("speed", "".join(f"car{n},{time_millis},{52 + n % 30 / 100},{13 + n // 30 / 100},1\n" for n in range(900)))

    first.store("speed", "fast,2024-03-05T08:00:00Z,52.5,13.4,300\n")
    stop = repeat(feed, 0.1)
    require("the tiles", lambda: len(cluster.status()["tiles"]) >= TILES, 180)
    stop()
    for link in links:
        link.marking = True
    far.start()
    require("the fourth node", far.ready, 60)
    for link in links:
        link.delay = 0 if CONTROL else 0.25
    start = time.monotonic()
    done = subprocess.run([GRIDFOLD, "export", "--dataset", "speed", "--min-value", "200", "--url", f"http://{far.host}:{PORT}"],
                          capture_output=True, text=True)
    return "no data for 60 s" in done.stderr, (
        f"export exited with {done.returncode} after {time.monotonic() - start:.0f} s: {done.stderr.strip()}")


run(trial)

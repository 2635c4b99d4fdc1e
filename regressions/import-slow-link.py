"""`import` must get through a slow uplink. Its eight requests share the link, so none may be given up for being slow.

The file needs about 30 s at 1.6 Mbit/s, and gets 100. The control has --parallel 1.
"""
import contextlib
import socket
import threading
import time

from harness.cluster import HEADER, PORT, Cluster, address
from harness.trial import CONTROL, GRIDFOLD, Verdict, repeat, run, spawn, until

BYTES_A_SECOND = 200_000


class Uplink:
    """A proxy whose connections share one rate towards the node."""

    def __init__(self, host: str, node: str) -> None:
        self.node, self.lock, self.free_at = node, threading.Lock(), 0.0
        self.listener = socket.create_server((host, PORT))
        self.listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
        self.listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        repeat(self.accept, 0)

    def accept(self) -> None:
        near, far = self.listener.accept()[0], socket.create_connection((self.node, PORT))
        for ends in (near, far, True), (far, near, False):
            threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source: socket.socket, target: socket.socket, slow: bool) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1400):
                if slow:
                    with self.lock:
                        due = self.free_at = max(self.free_at, time.monotonic() - 0.02) + len(data) / BYTES_A_SECOND
                    time.sleep(max(0, due - time.monotonic()))
                target.sendall(data)
        for end in source, target:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


def trial() -> Verdict:
    cluster = Cluster("a", "768m")
    [node] = cluster.start()
    Uplink(address(100), node.host)
    file = cluster.folder / "day.csv"
    file.write_text(HEADER + "".join(f"car-{i:06},{1767600000000 + i},52.5200066,13.4049541,47.25\n" for i in range(100_000)))
    command = [GRIDFOLD, "import", "--dataset", "speed", "--url", f"http://{address(100)}:{PORT}", file, *["--parallel=1"] * CONTROL]
    importer = spawn(command, cluster.folder / "import.log")
    ended = until(lambda: importer.poll() is not None, 100)
    return importer.poll() != 0, f"import exited with {importer.poll()}" if ended else "import has not ended after 100 s"


run(trial)

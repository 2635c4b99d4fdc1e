"""No client can keep the others out. While one client reads one export slowly, another's backups must still end whole.

The control has no slow export.
"""
import http.client
import random
import time

from harness.cluster import PORT, Cluster, address
from harness.trial import CONTROL, Verdict, repeat, run


def trial() -> Verdict:
    [node] = Cluster("a").start()
    rows = "".join(f"car-{i},@,{52 + random.random():.5f},{13 + random.random():.5f},{i % 130}\n" for i in range(10_000))

    def feed() -> None:
        node.write("speed", rows.replace("@", str(int(time.time() * 1000))))

    def get(path: str, client: int) -> http.client.HTTPResponse:
        link = http.client.HTTPConnection(node.host, PORT, timeout=30, source_address=(address(client), 0))
        link.request("GET", path)
        return link.getresponse()

    def backup() -> str:
        """Reads at 2 MB a second, as over a modest link."""
        reply, began, size = get("/v1/backup", 51), time.monotonic(), 0
        try:
            while part := reply.read(100_000):
                size += len(part)
                time.sleep(0.05)
        except (OSError, http.client.HTTPException):
            return f"broke off after {time.monotonic() - began:.0f} s"
        return f"{reply.status}, {size >> 20} MiB in {time.monotonic() - began:.0f} s"

    for _ in range(100):
        feed()
    repeat(feed, 0.4)
    time.sleep(10)
    if not CONTROL:
        export = get("/v1/datasets/speed/readings", 50)
        repeat(lambda: export.read(20_000), 0.1)  # 200 KB a second
    time.sleep(8)
    backups = [backup() for _ in range(2 if CONTROL else 4)]
    return any("broke" in one for one in backups), f"backups: {backups}; the log tells of {node.log.read_text().count('was broken off')}"


run(trial)

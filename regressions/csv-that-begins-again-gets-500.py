"""A sound CSV body must be stored, also if its parsing has to begin again.

One body is two gzip files that were joined. The others are not compressed, and are just small enough for a socket's loop.
In the control the gzip has one member, and the others are too small to be timed.
"""
import gzip
import http.client

from harness.backups import lone
from harness.cluster import PORT
from harness.trial import CONTROL, Verdict, run

HEADER = b"sensor,time,lat,lon,speed,soc\n"
WRITES = 20


def rows(first: int, count: int) -> bytes:
    return "".join(f"car-{n},{1_790_000_000_000 + n},52.52,13.4,47.5,80\n" for n in range(first, first + count)).encode()


def trial() -> Verdict:
    node = lone()

    def write(body: bytes, headers: dict[str, str]) -> int:
        connection = http.client.HTTPConnection(node.host, PORT, timeout=60)
        connection.request("POST", "/v1/datasets/speed,soc/readings", body, {"Content-Type": "text/csv", **headers})
        with connection.getresponse() as reply:
            return reply.status

    each = 150 if CONTROL else 1500
    plain = [write(HEADER + rows(each * n, each), {}) for n in range(WRITES)]
    parts = [HEADER + rows(100_000, 8000), rows(200_000, 2000)]
    members = [b"".join(parts)] if CONTROL else parts
    joined = [write(b"".join(map(gzip.compress, members)), {"Content-Encoding": "gzip"}) for _ in range(3)]
    return any(status != 200 for status in plain + joined), f"the uncompressed writes got {plain}, and the gzipped ones {joined}"


run(trial)

"""At twice its capacity for queries of percentiles or of sensors, a node still gives most of that capacity promptly.

Six clients measure the capacity. Twice that rate is then offered for 20 s, whatever becomes of it. The bug shows if, after
the first 10 s, the answers within 200 ms are under 70% of the capacity. The control offers half of the capacity.
"""
import asyncio
import os
import random
import time

from harness.cluster import HEADER, PORT, Cluster
from harness.trial import CONTROL, Verdict, run

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


async def share_that_is_good(host: str, extra: str, side: float) -> float:
    idle: list[Connection] = []

    async def ask() -> bool:
        began = time.monotonic()
        reader, writer = idle.pop() if idle else await asyncio.open_connection(host, PORT)
        west, south = 13 + random.random() * (1 - side), 52 + random.random() * (1 - side)
        box = f"{west:.5f},{south:.5f},{west + side:.5f},{south + side:.5f}"
        writer.write(f"GET /v1/datasets/speed/aggregate?{extra}&bbox={box} HTTP/1.1\r\nHost: {host}\r\n\r\n".encode())
        head = (await reader.readuntil(b"\r\n\r\n")).decode().lower()
        await reader.readexactly(int(head.split("content-length: ")[1].split()[0]))
        idle.append((reader, writer))
        return head[9:12] == "200" and time.monotonic() - began < 0.2

    async def in_turn(seconds: int) -> int:
        end, good = time.monotonic() + seconds, 0
        while time.monotonic() < end:
            good += await ask()
        return good

    await asyncio.gather(*(in_turn(10) for _ in range(6)))
    capacity = max(1, sum(await asyncio.gather(*(in_turn(5) for _ in range(6)))) // 5)
    rate, start, asked = max(1, capacity // 2) if CONTROL else 2 * capacity, time.monotonic(), []
    for number in range(20 * rate):
        await asyncio.sleep(start + number / rate - time.monotonic())
        asked.append(asyncio.create_task(ask()))
    outcomes = await asyncio.gather(*asked, return_exceptions=True)
    return float(outcomes[10 * rate:].count(True) / 10 / min(rate, capacity))


def trial() -> Verdict:
    cluster = Cluster("a", "2g", founders=1)
    cluster.nodes[0].options = ["--cores", ",".join(map(str, sorted(os.sched_getaffinity(0))[-2:]))]
    node = cluster.start()[0]
    for part in range(40):
        rows = "".join(f"c{car},{1767600000000 + part * 5000 + car % 5000},{52 + random.random():.5f},"
                       f"{13 + random.random():.5f},{car % 130}\n" for car in range(50_000))
        node.must("POST", "/v1/datasets/speed/readings", HEADER + rows, kind="text/csv")
    shares = {extra: asyncio.run(share_that_is_good(node.host, extra, side))
              for extra, side in (("percentiles=50", 0.4), ("with=sensors", 0.15))}
    return min(shares.values()) < 0.7, "good: " + ", ".join(f"{share:.0%} for {extra}" for extra, share in shares.items())


run(trial)

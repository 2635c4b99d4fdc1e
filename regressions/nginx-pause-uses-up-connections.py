"""Behind deploy/nginx.conf, one paused node must not fail the requests that go to the two sound ones.

nginx has Debian's 768 connections for a worker. Clients send 400 queries a second, and wait a second for each.
The control pauses nothing. Needs nginx.
"""
import asyncio
import time
from collections import Counter

from harness.cluster import PORT, Cluster, Node, call
from harness.proxy import PROXY, start_nginx
from harness.trial import CONTROL, Verdict, run

RATE, SECONDS, PATIENCE = 400, 16, 1
QUERY = b"GET /v1/datasets/speed/aggregate HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n"


async def ask(proxy: str) -> str:
    writer = None
    try:
        async with asyncio.timeout(PATIENCE):
            reader, writer = await asyncio.open_connection(proxy, PORT)
            writer.write(QUERY)
            return (await reader.read())[9:12].decode() or "closed"
    except TimeoutError:
        return "silent"
    except OSError:
        return "closed"
    finally:
        if writer:
            writer.close()


async def load(proxy: str, victim: Node) -> list[str]:
    began, asked = time.monotonic(), []
    for number in range(RATE * SECONDS):
        if number == 3 * RATE and not CONTROL:
            victim.pause()
        asked.append(asyncio.create_task(ask(proxy)))
        await asyncio.sleep(began + number / RATE - time.monotonic())
    return await asyncio.gather(*asked)


def trial() -> Verdict:
    cluster = Cluster(memory="512m")
    proxy, folder = PROXY, cluster.folder
    cluster.start()
    start_nginx(cluster)
    for _ in range(1500):
        call(proxy, "GET", "/v1/datasets/speed/aggregate")
    replies = asyncio.run(load(proxy, cluster.in_ledger("member")[0]))
    seen, full = Counter(replies), (folder / "nginx.log").read_text().count("worker_connections are not enough")
    served = [replies[start:start + RATE].count("200") for start in range(0, len(replies), RATE)]
    return full > 0 and seen["500"] + seen["closed"] > 0, (
        f"{dict(seen)}; served of {RATE} in each second: {served}; nginx lacked connections {full} times")


run(trial)

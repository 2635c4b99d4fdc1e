"""A TCP proxy for each pair of nodes, which delays what they send and keeps its order."""
import asyncio
import contextlib
import functools
import threading
import time
from collections.abc import Callable

from harness.cluster import PEER_PORT, Cluster, Node, address


class Links:
    """Make it before the cluster starts. `delay` gives the seconds from a sender to a receiver, and may be replaced."""

    def __init__(self, cluster: Cluster, seconds: float = 0) -> None:
        self.delay: Callable[[Node, Node], float] = lambda sender, receiver: seconds
        self._tasks: set[object] = set()
        loop = asyncio.new_event_loop()
        pairs = [(one, other) for one in cluster.nodes for other in cluster.nodes if one != other]
        for number, (one, other) in enumerate(pairs, 100):
            loop.run_until_complete(asyncio.start_server(functools.partial(self._join, one, other), address(number), PEER_PORT))
            one.options += ["--peer-address", f"{other}={address(number)}:{PEER_PORT}"]
        threading.Thread(target=loop.run_forever, daemon=True).start()

    async def _join(self, one: Node, other: Node, from_one: asyncio.StreamReader, to_one: asyncio.StreamWriter) -> None:
        with contextlib.closing(to_one), contextlib.suppress(OSError):
            from_other, to_other = await asyncio.open_connection(other.host, PEER_PORT)
            both = asyncio.gather(self._carry(one, other, from_one, to_other), self._carry(other, one, from_other, to_one))
            self._tasks.add(both)  # The loop keeps only weak references.
            await both

    async def _carry(self, sender: Node, receiver: Node, source: asyncio.StreamReader, target: asyncio.StreamWriter) -> None:
        queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

        async def deliver() -> None:
            while (item := await queue.get())[1]:
                await asyncio.sleep(item[0] - time.monotonic())
                if not target.is_closing():
                    target.write(item[1])
            target.close()

        delivery = asyncio.create_task(deliver())
        with contextlib.suppress(OSError):
            while data := await source.read(1 << 16):
                queue.put_nowait((time.monotonic() + self.delay(sender, receiver), data))
        queue.put_nowait((0, b""))
        await delivery

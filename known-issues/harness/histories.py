"""Copies of folders, which fork a cluster's ledger, and writes that tell the forks apart."""
import itertools
import shutil
import time
from pathlib import Path

from harness.cluster import Cluster, Node, address
from harness.trial import new_folder, require

_batches = itertools.count()


def grown(names: str = "abc") -> Cluster:
    cluster = Cluster(names, memory="512m", founders=1)
    cluster.nodes[0].seeds = cluster.nodes[1:]
    return cluster


def await_ready(*nodes: Node) -> None:
    require(f"{nodes} to be ready", lambda: all(node.ready() for node in nodes), 60)


def start(*nodes: Node) -> None:
    for node in nodes:
        node.start()
    await_ready(*nodes)


def write(node: Node, batches: int, dataset: str = "x", rows: int = 10) -> int:
    """Stores new readings, a batch at a time, and gives their number."""
    for batch in itertools.islice(_batches, batches):
        node.store(dataset, "".join(f"car{batch}-{i},2024-03-05T08:00:00Z,52.5,13.4,{i}\n" for i in range(rows)))
    return batches * rows


def count(node: Node, dataset: str = "x") -> int | None:
    """Gives None if the node refuses to answer."""
    reply = node.query(dataset)
    return int(reply.json()["windows"][0]["count"]) if reply.status == 200 else None


def copy_folder(node: Node) -> Path:
    """Leaves out drafts, which a running node may rename meanwhile."""
    return Path(shutil.copytree(node.dir, new_folder() / "data", ignore=shutil.ignore_patterns("*.new")))


def put_back(node: Node, copy: Path, part: str = "") -> None:
    """Also erases the stopped node's voucher, as a reboot would, since that gives an older folder away."""
    shutil.rmtree(node.dir / part)
    shutil.copytree(copy / part, node.dir / part)
    node.erase_voucher()


def stop_and_copy(*nodes: Node) -> dict[Node, Path]:
    for node in nodes:
        node.stop()
    return {node: copy_folder(node) for node in nodes}


def start_on(copies: dict[Node, Path]) -> None:
    """Does not wait until they are ready."""
    for node in copies:
        node.stop()
    for node, copy in copies.items():
        put_back(node, copy)
        node.start()


def counts_until_it_stops(node: Node) -> set[int]:
    """Gives up after 30 seconds."""
    seen: set[int | None] = set()
    end = time.monotonic() + 30
    while node.alive() and time.monotonic() < end:
        seen.add(count(node))
        time.sleep(0.02)
    return {got for got in seen if got is not None}


def trial_copies(*nodes: Node) -> list[Node]:
    """Gives nodes on copies of these nodes' folders, at new addresses and not yet started. The founders come first."""
    twins = Cluster("".join(node.name for node in nodes), "512m", founders=nodes[0].cluster.founders).nodes
    for number, (node, twin) in enumerate(zip(nodes, twins), start=101):
        twin.host, twin.dir = address(number), copy_folder(node)
    return twins

"""Copies of folders, which give a lone founder's cluster a second history, and writes that tell the histories apart."""
import itertools
import shutil
from pathlib import Path

from harness.cluster import Cluster, Node, address
from harness.trial import new_folder, require

_batches = itertools.count()


def grown(names: str = "abc") -> Cluster:
    return Cluster(names, memory="512m", founders=1)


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


def put_back(node: Node, copy: Path) -> None:
    """As after a reboot, so that no voucher gives an older copy away."""
    node.erase_voucher()
    shutil.rmtree(node.dir)
    copy.rename(node.dir)


def trial_copies(*nodes: Node) -> list[Node]:
    """Gives nodes on copies of these nodes' folders, at new addresses and not yet started. The first is their founder."""
    twins = grown("".join(node.name for node in nodes)).nodes
    for number, (node, twin) in enumerate(zip(nodes, twins), start=101):
        twin.host, twin.dir = address(number), copy_folder(node)
    return twins

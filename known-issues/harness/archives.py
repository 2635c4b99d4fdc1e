"""More steps around a repository, for readings of some age in the dataset `speed`."""
import contextlib
import time
from pathlib import Path

from harness.backups import command
from harness.cluster import Node
from harness.load import readings
from harness.trial import NoTrial


def aged(count: int, days: float) -> str:
    return readings(count, int(time.time() * 1000 - days * 86_400_000))


def held(node: Node, dataset: str) -> int:
    path = f"/v1/datasets/{dataset}/aggregate"
    return 0 if node.call("GET", path).status == 404 else int(node.must("GET", path).json()["windows"][0]["count"])


def saved_after_a_week(node: Node, repository: Path) -> int:
    """The repository is another cluster's, so it must refuse this one's backups."""
    for _ in range(7):
        command(node, "backup", "--to", repository, status=1)
    with contextlib.suppress(NoTrial):
        command(node, "restore", repository, "--dataset=speed", "--as=study")
    return held(node, "study")

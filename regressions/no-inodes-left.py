"""A disk with no inode left must count as full, though it shows room: the status names it, the others go on, and it heals.

In the control it has inodes to spare, and the status must not name it.
"""
import contextlib
import itertools
import time

from harness.cluster import Cluster
from harness.load import Feed
from harness.trial import CONTROL, Verdict, require, run, until


def trial() -> Verdict:
    cluster = Cluster(memory="512m", settings=["checkpoint=2s"])
    a, b, c = cluster.nodes
    c.mount_small_disk("2g,nr_inodes=2000")
    cluster.start()
    feed = Feed([a, b], rows=500, pause=0.1)
    require("a write", lambda: feed.statuses()[200], 60)
    require("a healthy cluster", cluster.healthy, 60)

    def is_named() -> bool:
        return any("disk" in warning for warning in cluster.status()["warnings"])

    names = itertools.count()

    def take_inodes() -> None:
        with contextlib.suppress(OSError):
            while not CONTROL:
                (c.disk / f"other-{next(names)}").touch()

    def fill_and_look() -> bool:
        take_inodes()  # The node frees a few of its own.
        return is_named()

    if until(fill_and_look, 30) == CONTROL:
        return True, f"the status has the warnings {cluster.status()['warnings']}"
    since = time.monotonic()
    if not until(lambda: feed.statuses(since)[200] >= 20, 30):
        return True, f"writes got {dict(feed.statuses(since))}"
    for file in c.disk.glob("other-*"):
        file.unlink()
    healed = until(cluster.healthy, 60)
    return not healed, f"the status told the truth, writes went on, and the cluster {'healed' if healed else 'did not heal'}"


run(trial, isolated=True)

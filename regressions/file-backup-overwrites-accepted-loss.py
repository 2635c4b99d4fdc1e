"""A loss is accepted, so the nightly file has the only copy. The next `backup FILE` must not replace it unasked.

In the control no backup runs before the restore.
"""
import contextlib
import shutil

from harness.backups import command
from harness.cluster import Cluster
from harness.histories import count, write
from harness.trial import CONTROL, NoTrial, Verdict, new_folder, require, run


def trial() -> Verdict:
    file = new_folder() / "nightly.backup"
    cluster = Cluster("abcde", memory="384m", settings=["give-up=20s", "checkpoint=3s"])
    a, b, c, d, e = nodes = cluster.nodes
    cluster.nodes = nodes[:3]
    cluster.start()
    due = write(a, 1, rows=1000)
    cluster.nodes = nodes
    d.start()
    e.start()
    require("five members", cluster.healthy, 90)
    command(d, "backup", file)
    require("an empty buffer", lambda: not cluster.status()["buffer_bytes"], 90)
    for node in a, b, c:
        node.stop()
    shutil.rmtree(c.dir / "tiles/1-1")
    c.start()
    require("two that are given up", lambda: [node["health"] for node in cluster.status()["nodes"]].count("given_up") == 2, 90)

    def is_accepted() -> bool:
        with contextlib.suppress(NoTrial):
            command(d, "accept-loss", "--yes")
        return count(d) == 0

    require("the accepted loss", is_accepted, 90)
    if not CONTROL:
        with contextlib.suppress(NoTrial):  # A refusal is right.
            command(d, "backup", file)
    for saved in file.parent.iterdir():
        command(d, "restore", saved, "--merge")
    found = count(d)
    return found != due, f"restore --merge gives {found} of {due} readings"


run(trial)

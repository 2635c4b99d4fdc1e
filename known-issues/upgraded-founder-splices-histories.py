"""Once a lone founder has its whole newer folder back, no node may mix the two histories, even if that folder was upgraded from 0.4.0.

GRIDFOLD_OLD_HOME must name a built checkout of 0.4.0. The founder's first three starts are on that release, and every other
start is on this one. In the control all are on this one. With --damaged too, but the newer folder's `history` has a bad byte.
"""
import os
import sys
import time

from harness.histories import await_ready, copy_folder, count, grown, put_back, start, write
from harness.trial import CONTROL, GRIDFOLD, Verdict, require, run, until

DAMAGED = "--damaged" in sys.argv


def trial() -> Verdict:
    cluster = grown()
    if not CONTROL and not DAMAGED:
        cluster.nodes[0].launcher = os.environ["GRIDFOLD_OLD_HOME"] + "/bin/gridfold"
    a, b, c = cluster.start()
    due = write(a, 10)
    time.sleep(1.5)
    c.pause()
    a.stop()
    older = copy_folder(a)
    for launcher, batches in ((a.launcher, 40), (a.launcher, 5), (GRIDFOLD, 5)):
        a.launcher = launcher
        start(a)
        await_ready(b)
        due += write(a, batches)
        time.sleep(2)
        a.stop()
    b.stop()
    newer = copy_folder(a)

    put_back(a, older)
    a.start()
    c.resume()
    await_ready(a, c)
    write(a, 3, rows=1)
    time.sleep(1.5)
    b.start()
    require("a and b to stop", lambda: not a.alive() and not b.alive(), 40)

    put_back(a, newer)
    (b.dir / "stopped").unlink()
    if DAMAGED and not CONTROL:
        with (a.dir / "history").open("r+b") as file:
            file.seek(20)
            file.write(b"\xff")
    start(a, b)
    until(lambda: c.ready() or not c.alive(), 20)
    due += write(a, 3)
    seen: set[tuple[str, int]] = set()
    for _ in range(4):
        seen |= {(node.name, got) for node in (a, b, c) if (got := count(node)) is not None}
        time.sleep(2)
    require("an answer", lambda: seen, 0)
    ready = [node for node in (a, b, c) if node.ready()]
    return {got for _, got in seen} != {due}, f"{ready} are ready, and the counts are {sorted(seen)}, where {due} are due"


run(trial)

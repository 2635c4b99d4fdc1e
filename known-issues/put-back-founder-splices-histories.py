"""Once a lone founder has its newer folder back, every node that answers must count the same, even one that ran through the second history.

The control empties that node.
"""
import shutil
import time

from harness.histories import await_ready, copy_folder, count, grown, put_back, start, write
from harness.trial import CONTROL, Verdict, require, run, until


def trial() -> Verdict:
    a, b, c = grown().start()
    due = write(a, 10)
    time.sleep(1.5)
    c.pause()
    a.stop()
    older = copy_folder(a)
    start(a)
    await_ready(b)
    due += write(a, 30)
    time.sleep(2)
    b.stop()
    a.stop()
    newer = copy_folder(a)

    put_back(a, older)
    a.start()
    c.resume()
    await_ready(a, c)
    write(a, 3, rows=1)
    time.sleep(1.5)
    b.start()
    require("a and b to stop", lambda: not a.alive() and not b.alive(), 40)

    # The recovery in docs/operations.md
    put_back(a, newer)
    (b.dir / "stopped").unlink()
    if CONTROL:
        c.stop()
        shutil.rmtree(c.dir)
        c.start()
    start(a, b)
    until(c.ready, 20)
    due += write(a, 3)
    seen: set[int] = set()
    for _ in range(3):
        seen |= {got for node in (a, b, c) if (got := count(node)) is not None}
        time.sleep(2)
    require("an answer", lambda: seen, 0)
    return seen != {due}, f"the nodes count {sorted(seen)}, where {due} are due"


run(trial)

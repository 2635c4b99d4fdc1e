"""After a lone founder gets its newer ledger back, every node that answers must count all that the newer ledger acknowledged.

Only the `ledger` folder is put back. The control puts the whole newer folder back.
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
    for batches in (40, 5):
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
    second = write(a, 3, rows=1)
    time.sleep(1.5)
    b.start()
    require("a and b to stop", lambda: not a.alive() and not b.alive(), 40)

    # The recovery in docs/operations.md
    if CONTROL:
        put_back(a, newer)
    else:
        shutil.rmtree(a.dir / "ledger")
        shutil.copytree(newer / "ledger", a.dir / "ledger")
    for node in (a, b):
        (node.dir / "stopped").unlink(missing_ok=True)
    start(a, b)
    until(lambda: c.ready() or not c.alive(), 20)
    due += write(a, 3)
    seen: set[tuple[str, int]] = set()
    for _ in range(4):
        seen |= {(node.name, got) for node in (a, b, c) if (got := count(node)) is not None}
        time.sleep(2)
    require("an answer", lambda: seen, 0)
    running = [node for node in (a, b, c) if node.alive()]
    return {got for _, got in seen} != {due}, (
        f"{running} run and count {sorted(seen)}, where {due} are due ({second} more in the second history)")


run(trial)

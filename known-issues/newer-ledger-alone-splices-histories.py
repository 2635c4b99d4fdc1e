"""After a lone founder gets its newer ledger back, every node that answers must count all that the newer ledger acknowledged.

Only the `ledger` folder is put back, so the founder must stop before any node answers. Then the whole newer folder is put back,
which the control does at once.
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

    (b.dir / "stopped").unlink()
    if not CONTROL:
        shutil.rmtree(a.dir / "ledger")
        shutil.copytree(newer / "ledger", a.dir / "ledger")
        (a.dir / "stopped").unlink()
        a.start()
        b.start()
        require("a to stop or answer", lambda: not a.alive() or a.ready(), 60)
        if counts := {node.name: got for node in (a, b, c) if (got := count(node)) is not None}:
            return True, f"beside a founder with parts of two folders, the counts are {counts}, where {due} are due"
        if a.alive() or "parts of two histories" not in a.log.read_text():
            return True, "the founder has not stopped for its mixed folder"
        b.stop()
    put_back(a, newer)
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

"""A node that has seen more must stop a lone founder on an old folder, even if it only returns from a pause.

The control restarts that node instead.
"""
import time

from harness.histories import await_ready, copy_folder, count, grown, put_back, start, write
from harness.trial import CONTROL, Verdict, run, until


def trial() -> Verdict:
    a, b, c = grown().start()
    due = write(a, 10)
    time.sleep(1.5)
    c.stop()
    a.stop()
    older = copy_folder(a)
    start(a)
    await_ready(b)
    due += write(a, 20)
    time.sleep(2)
    if CONTROL:
        b.stop()
    else:
        b.pause()
    a.stop()

    put_back(a, older)
    start(a, c)
    due += write(a, 60)
    if CONTROL:
        b.start()
    else:
        b.resume()
    if until(lambda: not a.alive(), 30):
        return False, "the founder has stopped"
    got = count(a)
    return got is not None and got < due, f"30 s after b's return, the founder counts {got} of {due}"


run(trial)

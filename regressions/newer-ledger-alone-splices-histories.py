"""A lone node that has run on an older folder must stop before it answers, if only a part of the newer one is put back.

With the whole newer folder, which the control puts back at once, it must count all that this one acknowledged.
"""
import time

from harness.histories import count, counts_until_it_stops, grown, put_back, start, stop_and_copy, write
from harness.trial import CONTROL, Verdict, run


def trial() -> Verdict:
    [a] = grown("a").start()
    a.options = ["--stay-alone"]
    due = write(a, 10)
    older = stop_and_copy(a)[a]
    for batches in (40, 5):
        start(a)
        due += write(a, batches)
        time.sleep(2)
        newer = stop_and_copy(a)[a]

    put_back(a, older)
    start(a)
    write(a, 3, rows=1)
    a.stop()
    if not CONTROL:
        put_back(a, newer, "ledger")
        a.start()
        if counts := counts_until_it_stops(a):
            return True, f"with parts of two folders it counts {counts}, where {due} are due"
        if a.alive() or "parts of two copies" not in a.log.read_text():
            return True, "it has not stopped for its mixed folder"
    put_back(a, newer)
    start(a)
    due += write(a, 3)
    return count(a) != due, f"with the whole newer folder it counts {count(a)} of {due}"


run(trial)

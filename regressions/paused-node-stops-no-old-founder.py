"""A node that has seen what the founders' old folders lack must stop and say so, even if it only returns from a pause.

The control restarts that node instead.
"""
import time

from harness.cluster import Cluster
from harness.histories import await_ready, count, counts_until_it_stops, start, start_on, stop_and_copy, write
from harness.trial import CONTROL, Verdict, run


def trial() -> Verdict:
    a, b, c, d = Cluster("abcd", "512m").start()
    own = write(a, 10)
    older = stop_and_copy(a, b, c)
    start(a, b, c)
    write(d, 20)
    time.sleep(2)
    if CONTROL:
        d.stop()
    else:
        d.pause()

    start_on(older)
    await_ready(a, b, c)
    own += write(a, 60)
    if CONTROL:
        d.start()
    else:
        d.resume()
    counts = counts_until_it_stops(d)
    told = "the ledger has lost its newest entries" in d.log.read_text()
    if mixed := {count(node) for node in (a, b, c)} - {own, None}:
        return True, f"the founders count {mixed}, where their fork has {own}"
    return bool(counts) or d.alive() or not told, (
        f"it gave the counts {sorted(counts)}, {'runs' if d.alive() else 'has stopped'}, and {'said' if told else 'did not say'} why")


run(trial)

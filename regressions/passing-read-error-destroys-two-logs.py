"""A read error that passes must not make two members write over their sound logs.

Two of three restart while `ledger/log` gives EIO, through a preloaded library, for 15 s. In the control it lasts for 5 s.
Whatever does not serve is then restarted once. Needs cc.
"""
import time

from harness.cluster import Cluster
from harness.histories import count, write
from harness.sectors import spoil_for_next_start
from harness.trial import CONTROL, Verdict, require, run, until


def trial() -> Verdict:
    a, b, c = Cluster("abc", "512m").start()
    due = write(a, 5)
    a.stop()
    b.stop()
    errors = [spoil_for_next_start(a, "ledger/log"), spoil_for_next_start(b, "ledger/log")]
    a.start()
    b.start()
    require("the errors", lambda: all("cannot read it" in node.log.read_text() for node in (a, b)), 60)
    time.sleep(5 if CONTROL else 15)
    for error in errors:
        error.unlink()
    if not until(lambda: count(c), 10):
        for node in (a, b):
            node.stop()
            node.start()
    got = until(lambda: count(c), 30)
    sizes = [((node.disk / "keeps-the-inode").stat().st_size, (node.dir / "ledger/log").stat().st_size) for node in (a, b)]
    return got != due, f"c counts {got} of {due}; the logs' sizes before and after are {sizes}; a says {a.call('GET', '/readyz').text}"


run(trial)

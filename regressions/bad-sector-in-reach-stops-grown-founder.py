"""A member of three must not exit over a bad sector in `ledger/reach`, which only a lone node needs.

The cluster has grown from a, which still has that file. It gives EIO to every read, through a preloaded library.
The control leaves the bad sector out. Needs cc.
"""
from harness.histories import count, grown, write
from harness.sectors import spoil_for_next_start
from harness.trial import CONTROL, Verdict, require, run, until


def trial() -> Verdict:
    cluster = grown()
    a, b, _ = cluster.nodes
    cluster.start()
    due = write(a, 5)
    require("three members", cluster.healthy, 60)
    a.stop()
    due += write(b, 1)
    if not CONTROL:
        spoil_for_next_start(a, "ledger/reach")
    exits = []
    for _ in range(3):
        a.start()
        require("a to exit or be ready", lambda: not a.alive() or a.ready(), 90)
        if a.alive():
            break
        exits.append(a.process.returncode)
        print([line for line in a.log.read_text().splitlines() if "ERROR" in line][-1])
    return bool(exits), f"a's exits were {exits}, and it counts {until(lambda: count(a), 3)} of {due}"


run(trial)

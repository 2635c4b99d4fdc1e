"""Seven cold nodes of 512m in three zones must serve through drains, a join and the loss of a zone.

The first drain begins seconds after the founding. The nodes and their clients share five cores.
"""
import os

from harness.tools import chaos, verdict
from harness.trial import Verdict, run


def trial() -> Verdict:
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:5])
    return verdict([chaos("--seed=105 --nodes=7 --zones=true --seconds=180"
                          " --faults=lose-two,lose-zone,join,hand-over,drain,cancel-drain,loss-amid-drain")])


run(trial)

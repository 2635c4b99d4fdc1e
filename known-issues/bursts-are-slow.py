"""When 3,000 dashboards ask in one instant, each must be answered within 200 ms.

It needs 20 quiet cores.
"""
from harness.tools import THREE_NODES, bench, verdict
from harness.trial import Verdict, run


def trial() -> Verdict:
    [burst] = bench(f"{THREE_NODES} --preload=10m --duration=0s --drill=dashboards")
    return verdict([burst.refusals(), burst.slowness("max")])


run(trial)

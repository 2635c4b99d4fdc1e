"""When queries begin on a cluster that has had only the feed, each must be answered within 200 ms.

It needs 20 quiet cores.
"""
from harness.tools import THREE_NODES, bench, verdict
from harness.trial import Verdict, run


def trial() -> Verdict:
    return verdict(step.slowness() for step in bench(f"{THREE_NODES} --preload=10m --warm-up=0s --duration=30s"))


run(trial)

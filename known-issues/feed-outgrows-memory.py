"""A feed of 2 million readings a second must hold, and no query fail, once the hot index has filled its memory.

It needs 16 quiet cores, and 46 GiB in all, page cache included.
"""
from harness.tools import THREE_NODES, bench, verdict
from harness.trial import Verdict, run


def trial() -> Verdict:
    steps = bench(f"{THREE_NODES} --load-cores=12-15 --seed=270141 --preload=0s --duration=110s --feed=2e6,2e6,2e6 --check=0")
    return verdict(step.refusals() for step in steps)


run(trial)

"""No query may be refused while the cars of a busy cluster gather in one district.

It needs 18 machines of four cores.
"""
from harness.tools import bench_on_machines, verdict
from harness.trial import Verdict, run


def trial() -> Verdict:
    steps = bench_on_machines("--scale=12 --warm-up=600s --duration=0s --drill=crowd")
    return verdict(step.refusals() for step in steps)


run(trial)

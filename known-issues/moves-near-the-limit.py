"""Nothing may be refused, and queries must stay within 200 ms, while a nearly full cluster moves tiles.

It needs 30 machines of four cores. Stop one of them once the warm-up is over.
"""
from harness.tools import bench_on_machines, verdict
from harness.trial import Verdict, run


def trial() -> Verdict:
    steps = bench_on_machines("--scale=18 --warm-up=600s --duration=180s")
    return verdict(step.refusals() + step.slowness() for step in steps)


run(trial)

"""Nodes that have just started must take twenty times the full load, or recover from it within minutes.

It needs 30 machines of four cores.
"""
from harness.tools import bench_on_machines, verdict
from harness.trial import Verdict, run


def trial() -> Verdict:
    steps = bench_on_machines("--scale=20 --warm-up=240s --duration=60s")
    return verdict(step.refusals() for step in steps)


run(trial)

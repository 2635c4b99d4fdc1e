"""Forty merge workers feed one district and crash in turn. The feed must hold, and nothing be refused.

It needs 16 cores, 40 GiB and eight minutes.
"""
from harness.tools import bench, verdict
from harness.trial import Verdict, run


def trial() -> Verdict:
    steps = bench("--nodes=40 --memory=1g --set=prefix-rows-per-second=500 --scale=0.05 --preload=2m --duration=0s "
                  "--drill=crashing-workers")
    return verdict(step.refusals() for step in steps)


run(trial)

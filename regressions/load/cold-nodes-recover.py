"""Eighty small nodes that start cold under load must refuse nothing after a warm-up of 45 s, nor when the feed doubles.

It needs 16 cores and 40 GiB.
"""
from harness.tools import bench, verdict
from harness.trial import Verdict, run


def trial() -> Verdict:
    steps = bench("--nodes=80 --memory=512m --scale=0.2 --feed=8e4,1.6e5 --preload=2m --warm-up=45s --duration=60s --seed=5")
    return verdict(step.refusals() for step in steps)


run(trial)

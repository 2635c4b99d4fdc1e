"""A hundred small nodes that start cold under load must refuse nothing, nor when a rising feed divides the data anew.

It needs 20 cores and 60 GiB. On a large cluster, --url=... with --scale=3 or --scale=15 and --feed= shows the same.
"""
from harness.tools import bench, verdict
from harness.trial import Verdict, run


def trial() -> Verdict:
    steps = bench("--nodes=100 --memory=512m --scale=0.25 --feed=1e5,2e5 --preload=2m --warm-up=0s --duration=60s --seed=5")
    return verdict(step.refusals() for step in steps)


run(trial)

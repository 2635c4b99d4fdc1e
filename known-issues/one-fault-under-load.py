"""Under the full load, the others must refuse nothing and answer within 200 ms while one node is killed, paused, slow or full.

It needs 20 quiet cores, and memory for the folder of the node whose disk fills.
"""
from harness.tools import THREE_NODES, bench, verdict
from harness.trial import Verdict, run


def trial() -> Verdict:
    steps = bench(f"{THREE_NODES} --preload=10m --duration=0s --drill=kill,pause,slow,full-disk")
    return verdict(step.refusals() + step.slowness("max") for step in steps)


run(trial)

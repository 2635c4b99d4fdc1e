"""Nothing must be refused, and queries must stay within 200 ms, while the cars gather in one district.

It needs 20 quiet cores. On 30 machines, add --url=... --scale=10 --cores= --load-cores=.
"""
from harness.tools import THREE_NODES, bench, verdict
from harness.trial import Verdict, run


def trial() -> Verdict:
    steps = bench(f"{THREE_NODES} --preload=10m --duration=0s --drill=crowd,one-district")
    return verdict(step.refusals() + step.slowness() for step in steps)


run(trial)

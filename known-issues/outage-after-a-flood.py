"""A feed that resumes ten minutes late, straight after a flood, must cost no query, and be level within 300 s.

It needs 20 quiet cores.
"""
from harness.tools import THREE_NODES, bench, verdict
from harness.trial import Verdict, run


def trial() -> Verdict:
    _, outage = bench(f"{THREE_NODES} --preload=10m --duration=0s --feed-limit=2.4e6 --drill=feed-flood,outage")
    return verdict([outage.refusals(), outage.noted_over(300, r"after ([\d.]+) s")])


run(trial)

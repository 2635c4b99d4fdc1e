"""Queries must be answered within 200 ms while a late feed catches up, or the feed is twice its limit.
A feed that is ten minutes late must be level within 300 s.

It needs 20 quiet cores.
"""
from harness.tools import THREE_NODES, bench, verdict
from harness.trial import Verdict, run


def trial() -> Verdict:
    outage, flood = bench(f"{THREE_NODES} --preload=10m --duration=0s --feed-limit=2.4e6 --drill=outage,feed-flood")
    return verdict([outage.slowness(), outage.noted_over(300, r"after ([\d.]+) s"), flood.slowness()])


run(trial)

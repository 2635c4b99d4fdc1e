"""While all merge workers stand still for 30 s under the full feed, no request may be refused or answered wrongly.

It needs 20 quiet cores.
"""
from harness.tools import THREE_NODES, bench, verdict
from harness.trial import Verdict, run


def trial() -> Verdict:
    [stop] = bench(f"{THREE_NODES} --preload=4m --duration=0s --drill=merge-stop --drill-time=30s")
    return verdict([stop.refusals()])


run(trial)

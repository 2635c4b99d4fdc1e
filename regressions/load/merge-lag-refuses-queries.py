"""While merging is 30 s behind the full feed, no request may be refused or answered wrongly.

The merge workers stop, and then folding does. It needs 20 quiet cores.
"""
from harness.backlog import full_backlog
from harness.tools import THREE_NODES, bench, verdict
from harness.trial import Verdict, run


def trial() -> Verdict:
    [stop] = bench(f"{THREE_NODES} --preload=4m --duration=0s --drill=merge-stop --drill-time=30s")
    return verdict([stop.refusals() or full_backlog().refusals()])


run(trial)

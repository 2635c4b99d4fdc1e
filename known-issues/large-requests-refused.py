"""Legal requests of the largest sizes must be served: writes of 300,000 rows through every node, and queries of
10,000 windows beside 10,000 others a second.

It needs 20 quiet cores.
"""
from harness.tools import THREE_NODES, bench, verdict
from harness.trial import Verdict, run


def trial() -> Verdict:
    [writes] = bench(f"{THREE_NODES} --memory=1g --scale=0.25 --rows=300000 --write-timeout=10s --preload=1m --duration=30s")
    [series] = bench(f"{THREE_NODES} --queries=10000 --preload=10m --duration=0s --drill=huge-query")
    return verdict([writes.refusals(), series.noted_over(0, r"(\d+) failed")])


run(trial)

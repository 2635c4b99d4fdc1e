"""No request may be refused while folding falls 30 s behind, and answers must be within 200 ms 3 s afterwards.

It needs 20 quiet cores.
"""
from harness.tools import THREE_NODES, bench, verdict
from harness.trial import Verdict, run


def trial() -> Verdict:
    [backlog] = bench(f"{THREE_NODES} --preload=10m --duration=0s --drill=backlog")
    return verdict([backlog.refusals(), backlog.noted_over(3, r"after ([\d.]+) s")])


run(trial)

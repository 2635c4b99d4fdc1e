"""After a power loss of all nodes under the full load, queries and writes must work within 15 s of the restart.

It needs 20 quiet cores, and shows most on separate machines, whose page caches are lost.
"""
from harness.tools import THREE_NODES, bench, verdict
from harness.trial import Verdict, run


def trial() -> Verdict:
    [step] = bench(f"{THREE_NODES} --duration=0s --drill=power-loss")
    return verdict([step.noted_over(15, r"for ([\d.]+) s")])


run(trial)

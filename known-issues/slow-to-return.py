"""Under the full load, a rolling restart must refuse nothing and keep answers within 200 ms, an emptied node must be
ready within 46 s, and a pair must serve within 30 s of a restart.

It needs 20 quiet cores.
"""
from harness.tools import THREE_NODES, bench, verdict
from harness.trial import Verdict, run


def trial() -> Verdict:
    rolling, *emptied, pair = bench(f"{THREE_NODES} --duration=0s --drill=rolling-restart,empty,second-restart")
    return verdict([rolling.refusals(), rolling.slowness("max"), *(step.noted_over(46, r"ready ([\d.]+) s") for step in emptied),
                    pair.noted_over(30, r"for ([\d.]+) s")])


run(trial)

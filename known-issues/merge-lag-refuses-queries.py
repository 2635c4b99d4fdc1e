"""While merging is 30 s behind the full feed, no request may be refused or answered wrongly.

The merge workers stop, and then folding does. A checkpoint would fold the rows that it saves, so these nodes put theirs off,
and have room for all 12 million. Answers must be within 200 ms 3 s afterwards. It needs 20 quiet cores.
"""
from harness.tools import THREE_NODES, bench, verdict
from harness.trial import CONTROL, NoTrial, Verdict, run

ROOMY = "" if CONTROL else "--memory=13g --set=memory-bytes=5g --set=buffer-bytes=16g --set=checkpoint=1h"


def trial() -> Verdict:
    [stop] = bench(f"{THREE_NODES} --preload=4m --duration=0s --drill=merge-stop --drill-time=30s")
    [backlog] = bench(f"{THREE_NODES} {ROOMY} --preload=0s --duration=0s --drill=backlog --drill-time=30s")
    staged = "M rows" in backlog.note and backlog.noted_over(11.5, r"([\d.]+)M rows")
    if not (CONTROL or staged or backlog.refusals()):
        raise NoTrial(f"the backlog was too small: {backlog.note}")
    return verdict([stop.refusals(), backlog.refusals(), backlog.noted_over(3, r"after ([\d.]+) s")])


run(trial)

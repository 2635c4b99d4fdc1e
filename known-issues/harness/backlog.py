"""Merge lag: folding stops for 30 s of the full feed.

A checkpoint would fold the rows that it saves, so these nodes put theirs off, and have room for all 12 million.
"""
from harness.tools import THREE_NODES, Step, bench
from harness.trial import CONTROL, NoTrial

ROOMY = "" if CONTROL else "--memory=13g --set=memory-bytes=5g --set=buffer-bytes=16g --set=checkpoint=1h"


def full_backlog() -> Step:
    [backlog] = bench(f"{THREE_NODES} {ROOMY} --preload=0s --duration=0s --drill=backlog --drill-time=30s")
    staged = "M rows" in backlog.note and backlog.noted_over(11.5, r"([\d.]+)M rows")
    if not (CONTROL or staged or backlog.refusals()):
        raise NoTrial(f"the backlog was too small: {backlog.note}")
    return backlog

"""Acknowledgements must have a p99 of 200 ms when queries begin after a bulk load, and take 300 ms at most while a killed node returns.

It needs 20 quiet cores.
"""
from harness.tools import THREE_NODES, bench, verdict
from harness.trial import Verdict, run


def trial() -> Verdict:
    [first] = bench(f"{THREE_NODES} --scale=1.5 --preload=10m --warm-up=0s --duration=30s")
    kills = bench(f"{THREE_NODES} --preload=10m --duration=0s --drill=kill")
    return verdict([first.slow_writes("p99", 200), *(kill.slow_writes("max", 300) for kill in kills)])


run(trial)

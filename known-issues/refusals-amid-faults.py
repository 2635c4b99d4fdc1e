"""With one fault at a time, queries and writes must go on, and any refusal must come within 5 s.

The faults are partitions, power losses, old disks and a leader that dies amid a drain. It shows where cores are short.
"""
from harness.tools import chaos, verdict
from harness.trial import Verdict, run


def trial() -> Verdict:
    return verdict(map(chaos, [
        "--seed=331 --faults=isolate,kill-all,hand-over --nodes=4 --readings=50000 --queries=2000 --memory=2g --seconds=300",
        "--seed=7 --faults=hard-case,roll-back --seconds=30",
        "--seed=12 --nodes=4"]))


run(trial)

"""`gridfold sim` must do the same twice with one seed, also in a drill that has late rows."""
import itertools
import re
import subprocess

from harness.trial import GRIDFOLD, NoTrial, Verdict, run

LINES = 20_000


def trace() -> list[str]:
    command = [str(GRIDFOLD), "sim", "--drill=load", "--seed=1", "--trace", "--trials=outage-after-a-flood/triggered"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
        # Objects that have no text of their own are shown by their addresses.
        lines = [re.sub("@[0-9a-f]+|0x[0-9a-f]+", "", line) for line in itertools.islice(process.stdout or [], LINES)]
        process.kill()
    if len(lines) < LINES:
        raise NoTrial(f"the trace ended with {lines[-3:]}")
    return lines


def trial() -> Verdict:
    differing = sum(one != other for one, other in zip(trace(), trace()))
    return differing > 0, f"{differing} of {LINES} lines differ"


run(trial)

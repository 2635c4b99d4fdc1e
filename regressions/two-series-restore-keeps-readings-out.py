"""A merge that undoes an erasure must load its readings, also if an earlier restore of two other series broke off.

`heat` is erased by mistake, and the erasure is lifted, before any restore. A restore of `speed` and `wind` by --series breaks
off. Then the whole backup is merged. In the control the first restore does not break.
"""
import re
import subprocess
import time

from harness.backups import attempt, command, lone
from harness.cluster import PORT
from harness.histories import count
from harness.trial import CONTROL, GRIDFOLD, Verdict, new_folder, run

HOUR = 3_600_000


def trial() -> Verdict:
    node, repository = lone(), new_folder()
    old = (int(time.time() * 1000) // HOUR - 30) * HOUR
    for dataset in ("speed", "wind", "heat"):
        node.store(dataset, "".join(f"unit,{old + i},52.5,13.4,50\n" for i in range(100)) + f"other,{old - 5 * HOUR},52.5,13.4,50\n")
    command(node, "backup", "--to", repository)
    for dataset in ("speed", "wind"):
        node.must("DELETE", f"/v1/datasets/{dataset}")
    series = ",".join(re.findall(r"(\w+): (?:speed|wind), with", attempt(node, "restore", repository, "--series=0")))
    command(node, "erase", "heat", "mistake", "--sensor=unit", f"--to={old + HOUR}", "--yes", "--wait")
    command(node, "erase", "heat", "mistake", "--lift")

    victim, away = sorted((repository / "readings/speed").rglob("*.rows"))[0], new_folder() / "away"
    if not CONTROL:
        victim.rename(away)
    command(node, "restore", repository, f"--series={series}", status=0 if CONTROL else 1)
    if not CONTROL:
        away.rename(victim)
    done = subprocess.run([GRIDFOLD, "restore", repository, "--merge", f"--url=http://{node.host}:{PORT}"],
                          stdin=subprocess.DEVNULL, capture_output=True, text=True)
    found = count(node, "heat")
    return found != 101, f"the merge exited with {done.returncode}, and heat has {found} of 101. It said: {' '.join(done.stderr.split())}"


run(trial)

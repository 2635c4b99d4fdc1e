"""A broken restore of an earlier backup must be finished by the same command with --merge.

The source corrects `speed` between two backups. A restore of the first backup breaks off, with only `heat` unfinished.
Nothing is erased or lifted after that. In the control it is `speed` that is unfinished.
"""
import time

from harness.backups import attempt, command, lone
from harness.histories import count
from harness.trial import CONTROL, Verdict, new_folder, run

HOUR = 3_600_000


def trial() -> Verdict:
    source, target, repository = lone(), lone(2), new_folder()
    old = (int(time.time() * 1000) // HOUR - 30) * HOUR
    for dataset in ("speed", "heat"):
        source.store(dataset, f"unit,{old},52.5,13.4,900\nother,{old - 5 * HOUR},52.5,13.4,50\n")
    command(source, "backup", "--to", repository)
    command(source, "erase", "speed", "bad-unit", "--sensor=unit", f"--to={old + HOUR}", "--yes", "--wait")
    command(source, "erase", "speed", "bad-unit", "--lift")
    command(source, "backup", "--to", repository)

    victim, away = sorted((repository / "readings" / ("speed" if CONTROL else "heat")).rglob("*.rows"))[0], new_folder() / "away"
    victim.rename(away)
    command(target, "restore", repository, "--backup=1", status=1)
    away.rename(victim)
    said = attempt(target, "restore", repository, "--backup=1", "--merge")
    counts = [count(target, dataset) for dataset in ("speed", "heat")]
    return counts != [1, 2], f"speed and heat have {counts}, where [1, 2] are due. The merge said: {said[-400:]}"


run(trial)

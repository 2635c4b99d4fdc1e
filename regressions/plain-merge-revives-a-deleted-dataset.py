"""A plain merge must not load times of a deleted dataset that no restore has asked for.

One hour of a deleted dataset is merged into its successor, and that breaks off. It is finished with --merge, as the manual says.
In the control the first merge does not break off.
"""
import re
import time

from harness.backups import attempt, command, lone
from harness.trial import CONTROL, NoTrial, Verdict, new_folder, run

HOUR = 3_600_000


def trial() -> Verdict:
    node, repository = lone(), new_folder()
    old = (int(time.time() * 1000) // HOUR - 30) * HOUR
    node.store("speed", "".join(f"good,{old + i},52.5,13.4,50\nwrong,{old + 5 * HOUR + i},52.5,13.4,900\n" for i in range(100)))
    command(node, "backup", "--to", repository, "--keep=400d")
    node.must("DELETE", "/v1/datasets/speed")
    node.store("speed", "".join(f"right,{old + 5 * HOUR + i},52.5,13.4,50\n" for i in range(100)))
    command(node, "backup", "--to", repository, "--keep=400d")
    series = re.search(r"--series (\w+)", attempt(node, "restore", repository, "--dry-run"))
    if not series:
        raise NoTrial("the dry run names no series")

    victim, away = sorted(repository.rglob("*.rows"))[0], new_folder() / "away"
    one_hour = ["restore", repository, f"--series={series[1]}", f"--from={old}", f"--to={old + HOUR}", "--merge"]
    if CONTROL:
        command(node, *one_hour)
    else:
        victim.rename(away)
        command(node, *one_hour, status=1)
        away.rename(victim)
    said = attempt(node, "restore", repository, "--merge")
    hour = node.must("GET", f"/v1/datasets/speed/aggregate?from={old + 5 * HOUR}&to={old + 6 * HOUR}").json()["windows"][0]
    return hour["count"] != 100, (
        f"another hour has count {hour['count']} and avg {hour['avg']}, where 100 and 50 are due. The merge said: {said[-400:]}")


run(trial)

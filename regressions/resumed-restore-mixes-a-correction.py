"""A restore that a later backup finishes must not hold both the wrong readings and their corrections.

A restore under a new name breaks off. The live dataset is corrected as the manual says, the timer's backup runs, and the restore
is finished with --merge. In the control the correction comes before the first backup.
"""
import time

from harness.backups import attempt, command, lone
from harness.trial import CONTROL, Verdict, new_folder, run

HOUR = 3_600_000


def trial() -> Verdict:
    node, repository = lone(), new_folder()
    old = (int(time.time() * 1000) // HOUR - 30) * HOUR

    def rows(value: int) -> str:
        return "".join(f"unit,{old + i},52.5,13.4,{value}\n" for i in range(100))

    def correct() -> None:
        command(node, "erase", "speed", "bad-unit", "--sensor=unit", f"--from={old}", f"--to={old + HOUR}", "--yes", "--wait")
        command(node, "erase", "speed", "bad-unit", "--lift")
        file = new_folder() / "corrected.csv"
        file.write_text("sensor,time,lat,lon,value\n" + rows(50))
        command(node, "import", "--dataset=speed", file)

    node.store("speed", rows(900) + f"other,{old - 5 * HOUR},52.5,13.4,50\n")
    if CONTROL:
        correct()
    command(node, "backup", "--to", repository)
    victim, away = sorted(repository.rglob("*.rows"))[0], new_folder() / "away"
    victim.rename(away)
    restore = ["restore", repository, "--dataset=speed", "--as=study"]
    command(node, *restore, status=1)
    away.rename(victim)

    if not CONTROL:
        correct()
    command(node, "backup", "--to", repository)
    said = attempt(node, *restore, "--merge")
    reply = node.call("GET", f"/v1/datasets/study/aggregate?from={old}&to={old + HOUR}")
    hour = reply.json()["windows"][0] if reply.status == 200 else {}
    return hour.get("count") not in (None, 100), (
        f"the hour gets {reply.status}, with count {hour.get('count')} and avg {hour.get('avg')}, where the backups have 100"
        f" readings of 900 or of 50. The merge said: {said[-300:]}")


run(trial)

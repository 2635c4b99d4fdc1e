"""A later backup that finishes a restore must load its corrections, though the restored dataset had that erasure under another id.

A restore under a new name breaks off. A unit's wrong readings are erased in both datasets, under two ids. Both erasures are lifted,
the live dataset gets the corrections, and the timer's backup runs. The merge is repeated, and its advice is followed.
In the control both erasures have one id.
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

    def erase_and_lift(dataset: str, name: str) -> None:
        command(node, "erase", dataset, name, "--sensor=unit", f"--from={old}", f"--to={old + HOUR}", "--yes", "--wait")
        command(node, "erase", dataset, name, "--lift")

    node.store("speed", rows(900) + f"other,{old - 5 * HOUR},52.5,13.4,50\n")
    command(node, "backup", "--to", repository)
    victim, away = sorted(repository.rglob("*.rows"))[0], new_folder() / "away"
    victim.rename(away)
    restore = ["restore", repository, "--dataset=speed", "--as=study"]
    command(node, *restore, status=1)
    away.rename(victim)

    erase_and_lift("speed", "bad-unit")
    erase_and_lift("study", "bad-unit" if CONTROL else "bad-unit-study")
    file = new_folder() / "corrected.csv"
    file.write_text("sensor,time,lat,lon,value\n" + rows(50))
    command(node, "import", "--dataset=speed", file)
    command(node, "backup", "--to", repository)
    said = attempt(node, *restore, "--merge")
    if "with the same id" in said:
        erase_and_lift("study", "bad-unit")
        said = attempt(node, *restore, "--merge")
    reply = node.call("GET", f"/v1/datasets/study/aggregate?from={old}&to={old + HOUR}")
    hour = reply.json()["windows"][0] if reply.status == 200 else {}
    return hour.get("count") != 100, (
        f"the hour gets {reply.status}, with count {hour.get('count')} and avg {hour.get('avg')}, where the backup has 100 readings"
        f" of 50. The merge said: {said[-300:]}")


run(trial)
